//! `lotus completions`.

use std::io::{self, Write};

/// Print a shell's completion script
#[derive(clap::Args)]
pub struct Arguments {
    /// The shell
    shell: clap_complete::Shell,
}

pub fn run(Arguments { shell }: Arguments) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::create_parser(), "lotus", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
