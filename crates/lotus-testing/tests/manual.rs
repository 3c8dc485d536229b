//! The manual's links and test names refer to things that exist.

use lotus_testing::get_repository_path;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use std::fs;
use std::path::{Path, PathBuf};

#[derive(Default)]
struct Page {
    links: Vec<String>,
    anchors: Vec<String>,
    code_spans: Vec<String>,
}

fn read_page(path: &Path) -> Page {
    let (text, mut page) = (fs::read_to_string(path).unwrap(), Page::default());
    let mut heading = String::new();
    for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                page.links.push(dest_url.into_string());
            }
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::End(TagEnd::Heading(_)) => {
                heading
                    .retain(|character| character.is_alphanumeric() || " -_".contains(character));
                page.anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            Event::Text(text) => heading.push_str(&text),
            Event::Code(code) => {
                heading.push_str(&code);
                page.code_spans.push(code.into_string());
            }
            _ => {}
        }
    }
    page
}

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let mut paths = lotus_testing::list_files(directory);
    paths.retain(|path| path.extension() == Some(extension.as_ref()));
    paths
}

fn find_broken_links(path: &Path) -> Vec<String> {
    let is_valid = |link: &str| match link.split_once('#') {
        Some((name, anchor)) => {
            let target = if name.is_empty() { path.to_owned() } else { path.with_file_name(name) };
            target.exists() && read_page(&target).anchors.iter().any(|other| other == anchor)
        }
        None => path.with_file_name(link).exists(),
    };
    let mut links = read_page(path).links;
    links.retain(|link| !link.contains("://") && !is_valid(link));
    links
}

#[test]
fn every_link_has_a_target() {
    let pages = ["docs", "journal"].map(|name| list_files(&get_repository_path(name), "md"));
    let pages =
        pages.into_iter().flatten().chain(["README.md", "CHANGELOG.md"].map(get_repository_path));
    let mut failures: Vec<_> = pages.map(|path| (find_broken_links(&path), path)).collect();
    failures.retain(|(links, _)| !links.is_empty());

    assert_eq!(failures, []);
}

#[test]
fn detects_a_missing_file_and_a_missing_heading() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "# `lotus up`: a title\n[a](#lotus-up-a-title) [b](#other) ![c](missing.png)";
    fs::write(&file, text).unwrap();

    assert_eq!(find_broken_links(file.path()), ["#other", "missing.png"]);
}

/// Returns the pages under `directory` to which the page at `index_path` has no link.
fn list_unlinked_pages(index_path: &Path, directory: &Path) -> Vec<PathBuf> {
    let links = read_page(index_path).links;
    let mut pages = list_files(directory, "md");
    pages.retain(|path| !links.iter().any(|link| index_path.with_file_name(link) == *path));
    pages
}

#[test]
fn readme_links_to_every_page() {
    let [readme, directory] = ["README.md", "docs"].map(get_repository_path);

    let pages = list_unlinked_pages(&readme, &directory);

    assert!(pages.is_empty(), "README.md has no link to {pages:?}");
}

#[test]
fn journal_index_links_to_every_design_entry() {
    let [index, directory] = ["journal/README.md", "journal"].map(get_repository_path);

    let mut pages = list_unlinked_pages(&index, &directory);

    pages.retain(|path| *path != index && !path.starts_with(directory.join("bugs")));
    assert!(pages.is_empty(), "journal/README.md has no link to {pages:?}");
}

#[test]
fn guarantees_name_only_tests_that_exist() {
    let files = list_files(&get_repository_path("crates"), "rs");
    let source: String = files.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
    let mut names = read_page(&get_repository_path("docs/concepts/guarantees.md")).code_spans;
    // Settings have shorter names.
    names.retain(|name| name.matches('_').count() >= 3);
    assert!(!names.is_empty());

    names.retain(|name| !source.contains(&format!("fn {name}(")));

    assert!(names.is_empty(), "these tests do not exist: {names:?}");
}
