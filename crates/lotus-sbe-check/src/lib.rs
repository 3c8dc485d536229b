//! The codec that a third party's SBE compiler, `sbe_gen`, makes from the published schema. Tests
//! use it as evidence that members can generate their own.

use lotus_testing::{Tool, create_python_command};

macro_rules! define_templates {
    ($($module:ident::$name:ident,)*) => {
        /// The number of messages in the schema.
        pub const TEMPLATE_COUNT: usize = [$(stringify!($name)),*].len();

        /// Returns the `Debug` text of the root block, and the bytes after it.
        fn describe_block(template_id: u16, body: &[u8]) -> Option<(String, &[u8])> {
            match template_id {
                $(generated::$module::$name::TEMPLATE_ID => {
                    let (block, tail) = generated::$module::$name::parse_prefix(body)?;
                    Some((format!("{block:?}"), tail))
                })*
                _ => None,
            }
        }
    };
}

include!(concat!(env!("OUT_DIR"), "/templates.rs"));

/// Returns the `Debug` text of every part of `frame`, unless bytes are missing or left over.
fn describe_frame(frame: &[u8]) -> Option<String> {
    use generated::message_header::MessageHeader;
    use generated::{channel_info, gateway_list, instrument_name, login, logout, mass_quote};
    let (header, body) = MessageHeader::parse_prefix(frame.get(2..)?)?;
    let (mut text, mut tail) = describe_block(header.template_id.get(), body)?;
    (body.len() - tail.len() == usize::from(header.block_length.get())).then_some(())?;
    macro_rules! describe_group {
        ($group:expr) => {{
            let mut entries = $group?.iter();
            text.extend(entries.by_ref().map(|entry| format!(" {:?}", *entry.body)));
            tail = entries.remainder();
        }};
    }
    match header.template_id.get() {
        login::Login::TEMPLATE_ID => describe_group!(login::parse_partitions(tail)),
        mass_quote::MassQuote::TEMPLATE_ID => describe_group!(mass_quote::parse_entries(tail)),
        channel_info::ChannelInfo::TEMPLATE_ID => {
            describe_group!(channel_info::parse_addresses(tail))
        }
        gateway_list::GatewayList::TEMPLATE_ID => {
            describe_group!(gateway_list::parse_addresses(tail))
        }
        logout::Logout::TEMPLATE_ID => {
            let data;
            (data, tail) = logout::Logout::parse_prefix(body)?.0.parse_text(tail)?;
            text += &format!(" text: {:?}", data.bytes);
        }
        instrument_name::InstrumentName::TEMPLATE_ID => {
            let data;
            (data, tail) =
                instrument_name::InstrumentName::parse_prefix(body)?.0.parse_name(tail)?;
            text += &format!(" name: {:?}", data.bytes);
        }
        _ => {}
    }
    tail.is_empty().then_some(text)
}

/// Asserts that the generated codec and the Python client decode the same values from each frame,
/// and that the client encodes them to the same bytes. Returns the number of distinct templates.
pub fn compare_decoders(frames: &[Vec<u8>]) -> usize {
    let describe = |frame| describe_frame(frame).unwrap_or_else(|| panic!("invalid {frame:?}"));
    compare_descriptions(frames.iter().map(|frame| (&frame[..], describe(frame))))
}

fn compare_descriptions<'a>(pairs: impl IntoIterator<Item = (&'a [u8], String)>) -> usize {
    let mut tool = Tool::start(create_python_command().arg("python/tests/compare_decoders.py"));
    for (frame, description) in pairs {
        tool.write_line(&format!("{} {description}", hex::encode(frame)));
    }
    tool.wait_for_success().trim().parse().unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the decoders disagree")]
    fn detects_a_value_that_differs() {
        let create_heartbeat =
            |time| [18, 0, 8, 0, 5, 0, 0x58, 0x4c, 1, 0, time, 0, 0, 0, 0, 0, 0, 0];
        let description = describe_frame(&create_heartbeat(2)).unwrap();

        compare_descriptions([(&create_heartbeat(1)[..], description)]);
    }
}
