//! Writes the seed inputs of every target to `CORPUS_DIRECTORY/TARGET/`.

use std::{env, fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let usage = || io::Error::other("usage: write_seeds CORPUS_DIRECTORY");
    let corpus_directory = PathBuf::from(env::args_os().nth(1).ok_or_else(usage)?);
    for target in lotus_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.create_seeds)().into_iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
