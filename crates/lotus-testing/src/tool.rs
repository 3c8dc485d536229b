//! A child process that exchanges lines of text with its test.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use tempfile::NamedTempFile;

use crate::INSTALL_HINT;

/// The limit of each wait. It is generous, because tests share busy machines.
const TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Runs `command` to a successful exit and returns its standard output.
#[track_caller]
pub fn run_tool(command: &mut Command) -> String {
    Tool::start(command).wait_for_success()
}

/// A running program. Dropping it kills the process. Panics include its standard error.
pub struct Tool {
    description: String,
    child: Child,
    output_lines: Receiver<String>,
    error_file: NamedTempFile,
}

impl Tool {
    /// Starts `command` with its standard streams redirected.
    #[track_caller]
    pub fn start(command: &mut Command) -> Tool {
        let description = format!("{:?} {:?}", command.get_program(), command.get_args());
        let error_file = NamedTempFile::new().unwrap();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(error_file.reopen().unwrap());
        let mut child = match command.spawn() {
            Ok(child) => child,
            Err(error) => panic!("cannot start {description}: {error}; {INSTALL_HINT}"),
        };
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, output_lines) = mpsc::channel();
        std::thread::spawn(move || {
            let mut lines = output.split(b'\n').map_while(Result::ok);
            lines.try_for_each(|line| sender.send(String::from_utf8_lossy(&line).into_owned()))
        });
        Tool { description, child, output_lines, error_file }
    }

    /// Returns the next line of standard output, without its line break.
    #[track_caller]
    pub fn read_line(&mut self) -> String {
        match self.output_lines.recv_timeout(TIMEOUT) {
            Ok(line) => line,
            Err(error) => self.report_failure(&format!("printed no line ({error})")),
        }
    }

    /// Writes `line` and a line break to standard input.
    #[track_caller]
    pub fn write_line(&mut self, line: &str) {
        if let Err(error) = writeln!(self.child.stdin.as_mut().unwrap(), "{line}") {
            self.report_failure(&format!("accepts no input ({error})"));
        }
    }

    /// Closes standard input, waits for exit status 0 and returns the unread standard output.
    #[track_caller]
    pub fn wait_for_success(mut self) -> String {
        drop(self.child.stdin.take());
        let deadline = Instant::now() + TIMEOUT;
        let mut output = String::new();
        while let Ok(line) = self.output_lines.recv_timeout(deadline - Instant::now()) {
            output.extend([&line, "\n"]);
        }
        loop {
            match self.child.try_wait().unwrap() {
                Some(status) if status.success() => return output,
                Some(status) => self.report_failure(&format!("ended with {status}\n{output}")),
                None if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                None => self.report_failure(&format!("did not end in {TIMEOUT:?}\n{output}")),
            }
        }
    }

    #[track_caller]
    fn report_failure(&self, cause: &str) -> ! {
        let errors = std::fs::read(self.error_file.path()).unwrap();
        panic!("{} {cause}\n{}", self.description, String::from_utf8_lossy(&errors));
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        // Both fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::create_python_command;

    #[test]
    fn exchanges_lines_with_python() {
        let script = "print(input().upper()); print('end')";
        let mut tool = Tool::start(create_python_command().args(["-c", script]));
        tool.write_line("order");

        assert_eq!(tool.read_line(), "ORDER");
        assert_eq!(tool.wait_for_success(), "end\n");
    }

    #[test]
    #[should_panic(expected = "ZeroDivisionError")]
    fn reports_standard_error_when_tool_fails() {
        run_tool(create_python_command().args(["-c", "1 / 0"]));
    }

    #[test]
    #[should_panic(expected = "run scripts/install-test-tools")]
    fn names_install_command_when_tool_is_missing() {
        run_tool(&mut Command::new("lotus-missing-tool"));
    }
}
