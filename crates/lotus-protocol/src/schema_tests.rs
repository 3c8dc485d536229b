//! Checks that the codec, the published schema and the specification describe the same layouts.
//!
//! Each of the first two is rendered as the table rows that the specification must contain.

use crate::{
    ClientMessage, PROTOCOL_VERSION, SCHEMA_ID, ServerMessage, field::ENUMERATIONS,
    layout::FieldLayout,
};
use roxmltree::{Document, Node};

const SCHEMA: &str = include_str!("../schema/lotus.xml");
const SPECIFICATION: &str = include_str!("../../../docs/members/protocol.md");

/// Returns the total length and the description of `(name, type, length)` fields.
fn format_fields<'a>(fields: impl Iterator<Item = (&'a str, &'a str, usize)>) -> (usize, String) {
    let mut offset = 0;
    let mut descriptions = Vec::new();
    for (name, type_name, length) in fields {
        descriptions.push(format!("{offset} `{name}` {type_name}"));
        offset += length;
    }
    (offset, if descriptions.is_empty() { "none".to_owned() } else { descriptions.join(", ") })
}

fn format_tail(name: &str, (entry_length, fields): (usize, String)) -> String {
    match entry_length {
        0 => format!("; then `{name}`"),
        _ => format!("; then the group `{name}` of {fields}"),
    }
}

fn list_codec_rows() -> Vec<String> {
    let format_layouts = |fields: &[FieldLayout]| {
        format_fields(fields.iter().map(|field| (field.name, field.schema_type, field.length)))
    };
    let enumerations = ENUMERATIONS.iter().map(|(name, members)| {
        let members = members.iter().map(|(path, value)| {
            let member = path.rsplit(':').next().unwrap().trim().trim_end_matches(')');
            format!("{value} `{}{}`", member[..1].to_uppercase(), &member[1..])
        });
        format!("| {name} | {} |", members.collect::<Vec<_>>().join(", "))
    });
    let messages = ClientMessage::LAYOUTS.iter().chain(ServerMessage::LAYOUTS).map(|layout| {
        let (length, fields) = format_layouts(layout.fields);
        let tails: String = (layout.tails.iter())
            .map(|(name, fields)| format_tail(name, format_layouts(fields)))
            .collect();
        format!("| {} | `{}` | {length} | {fields}{tails} |", layout.template_id, layout.name)
    });
    enumerations.chain(messages).collect()
}

fn get_attribute<'a>(node: Node<'a, '_>, name: &str) -> &'a str {
    node.attribute(name).unwrap_or_else(|| panic!("{node:?} has no attribute {name}"))
}

fn get_type_length(document: &Document, type_name: &str) -> usize {
    match type_name {
        "char" | "uint8" => 1,
        "uint16" => 2,
        "uint32" => 4,
        "uint64" => 8,
        _ => {
            let is_definition = |node: &Node| {
                node.parent().is_some_and(|parent| parent.has_tag_name("types"))
                    && node.attribute("name") == Some(type_name)
            };
            let node = document.descendants().find(is_definition).expect(type_name);
            let primitive = node.attribute("primitiveType").or(node.attribute("encodingType"));
            let count: usize = node.attribute("length").unwrap_or("1").parse().unwrap();
            count * get_type_length(document, primitive.unwrap())
        }
    }
}

/// Describes the fields of a message or group, and checks its declared offsets and block length.
fn format_block(block: Node) -> (usize, String) {
    let mut offset = 0;
    let fields = block.children().filter(|node| node.has_tag_name("field")).map(|field| {
        assert_eq!(get_attribute(field, "offset"), offset.to_string(), "{field:?}");
        let type_name = get_attribute(field, "type");
        let length = get_type_length(block.document(), type_name);
        offset += length;
        (get_attribute(field, "name"), type_name, length)
    });
    let (length, description) = format_fields(fields);
    assert_eq!(block.attribute("blockLength").unwrap_or("0"), length.to_string(), "{block:?}");
    (length, description)
}

fn list_schema_rows(schema: &str) -> Vec<String> {
    let document = Document::parse(schema).unwrap();
    let format_row = |node: Node| match node.tag_name().name() {
        "enum" => {
            let members = node.children().filter(Node::is_element).map(|member| {
                format!("{} `{}`", member.text().unwrap(), get_attribute(member, "name"))
            });
            let members = members.collect::<Vec<_>>().join(", ");
            Some(format!("| {} | {members} |", get_attribute(node, "name")))
        }
        "message" => {
            let (length, fields) = format_block(node);
            let tails: String = (node.children())
                .filter(|child| child.has_tag_name("group") || child.has_tag_name("data"))
                .map(|tail| format_tail(get_attribute(tail, "name"), format_block(tail)))
                .collect();
            let (id, name) = (get_attribute(node, "id"), get_attribute(node, "name"));
            Some(format!("| {id} | `{name}` | {length} | {fields}{tails} |"))
        }
        _ => None,
    };
    document.descendants().filter_map(format_row).collect()
}

#[test]
fn codec_agrees_with_the_schema() {
    let document = Document::parse(SCHEMA).unwrap();
    let root = document.root_element();
    assert_eq!(get_attribute(root, "id"), SCHEMA_ID.to_string());
    assert_eq!(get_attribute(root, "version"), PROTOCOL_VERSION.to_string());
    assert_eq!(get_attribute(root, "byteOrder"), "littleEndian");
    let (schema_rows, codec_rows) = (list_schema_rows(SCHEMA), list_codec_rows());
    for (schema_row, codec_row) in schema_rows.iter().zip(&codec_rows) {
        assert_eq!(schema_row, codec_row);
    }
    assert_eq!(schema_rows.len(), codec_rows.len());
}

#[test]
fn comparison_detects_a_changed_schema() {
    for (original, changed) in [
        (r#"name="Sell">2"#, r#"name="Sell">3"#),
        (r#"name="new_order_id""#, r#"name="order_id""#),
        (r#"type="OptionalPrice""#, r#"type="Price""#),
        (r#"id="137""#, r#"id="199""#),
    ] {
        assert_ne!(list_schema_rows(&SCHEMA.replace(original, changed)), list_codec_rows());
    }
}

#[test]
fn specification_lists_every_layout_and_enumeration() {
    for row in list_codec_rows() {
        assert!(SPECIFICATION.contains(&row), "docs/members/protocol.md lacks the row:\n{row}");
    }
}
