//! Runs the `sbe_gen` compiler on the published schema, and lists the templates for `lib.rs`.

use std::fmt::Write;
use std::{env, fs, path::Path};

const SCHEMA: &str = include_str!("../lotus-protocol/schema/lotus.xml");

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../lotus-protocol/schema/lotus.xml");
    let output_directory = env::var("OUT_DIR")?;
    let module_directory = Path::new(&output_directory).join("generated");
    sbe_gen::generate_to(SCHEMA, &module_directory, &Default::default())?;

    let module_file = module_directory.join("mod.rs");
    let mut text = format!(
        "#[allow(warnings, missing_docs, clippy::all)] #[path = {module_file:?}] pub mod generated;
        define_templates! {{"
    );
    let document = roxmltree::Document::parse(SCHEMA)?;
    for message in document.descendants().filter(|node| node.tag_name().name() == "message") {
        let name = message.attribute("name").ok_or("a message has no name")?;
        let mut module = String::new();
        for character in name.chars() {
            module.extend((character.is_uppercase() && !module.is_empty()).then_some('_'));
            module.push(character.to_ascii_lowercase());
        }
        writeln!(text, "{module}::{name},")?;
    }
    Ok(fs::write(Path::new(&output_directory).join("templates.rs"), text + "}")?)
}
