//! The ITCH messages that somebody reads.

use super::{ItchChannel, ItchState};
use lotus_itch::Message;
use std::ops::Range;

/// Collects the messages whose positions are in `positions`, until they are drained.
pub(crate) struct Recorder {
    pub channel: ItchChannel,
    pub positions: Range<u64>,
    pub messages: Vec<Message>,
}

impl ItchState {
    /// Starts to create the messages at `positions`, as far as those have not been passed.
    pub fn start_recording(&mut self, channel: ItchChannel, positions: Range<u64>) {
        *self.recorder = Some(Box::new(Recorder { channel, positions, messages: Vec::new() }));
    }

    /// From now on, messages are only counted.
    pub fn stop_recording(&mut self) {
        *self.recorder = None;
    }

    /// Returns the recorded messages.
    #[inline]
    pub fn get_messages(&self) -> &[Message] {
        self.recorder.as_ref().map_or(&[], |recorder| &recorder.messages)
    }

    /// Discards the recorded messages, and continues to record.
    #[inline]
    pub fn clear_messages(&mut self) {
        if let Some(recorder) = &mut *self.recorder {
            recorder.messages.clear();
        }
    }
}
