//! Standard output for lines that a cursor passes, and that may be appended to a file.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

/// Opens the file behind standard output again, which a shell's `>>` has opened only for writing.
const OUTPUT_LINK: &str = "/proc/self/fd/1";

pub struct LineOutput {
    writer: BufWriter<File>,
    is_file: bool,
    needs_sync: bool,
}

impl LineOutput {
    /// If standard output is a file, this ends a line that a power loss has cut, and makes the file's
    /// name durable. Both steps are omitted where the process lacks read access.
    pub fn open() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (metadata, mut writer) = (file.metadata()?, BufWriter::new(file));
        if metadata.is_file() {
            let mut last_byte = *b"\n";
            if let (Ok(reader), Some(offset)) =
                (File::open(OUTPUT_LINK), metadata.len().checked_sub(1))
            {
                reader.read_exact_at(&mut last_byte, offset)?;
            }
            if last_byte != *b"\n" {
                writer.write_all(b"\n")?;
            }
            let path = fs::read_link(OUTPUT_LINK);
            if let Ok(directory) = path.and_then(|path| File::open(path.with_file_name("."))) {
                directory.sync_all()?;
            }
        }
        let needs_sync = !writer.buffer().is_empty();
        Ok(Self { writer, is_file: metadata.is_file(), needs_sync })
    }

    /// Buffers `line` as a whole, so that a killed process leaves no part of one.
    pub fn write_line(&mut self, line: String) -> io::Result<()> {
        self.needs_sync = self.is_file;
        self.writer.write_all((line + "\n").as_bytes())
    }

    pub fn flush_lines(&mut self) -> io::Result<()> {
        self.writer.flush()
    }

    /// Flushes the lines and, if they go to a file, makes them durable.
    pub fn sync_lines(&mut self) -> io::Result<()> {
        self.writer.flush()?;
        match std::mem::take(&mut self.needs_sync) {
            true => self.writer.get_ref().sync_data(),
            false => Ok(()),
        }
    }
}
