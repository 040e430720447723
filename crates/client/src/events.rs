//! Reads server-sent events, in any form that the standard lets a proxy give them.

use bytes::{Bytes, BytesMut};

/// One event of a stream.
#[derive(Default)]
pub struct Message {
    /// It is empty if the event has none.
    pub name: Bytes,
    /// Each of its lines ends in a line feed.
    pub data: BytesMut,
}

#[derive(Default)]
pub struct EventReader {
    unread: BytesMut,
    /// So much of that is known to have no end of a line.
    searched: usize,
    /// The last line ended in a carriage return, so a line feed may still belong to it.
    is_after_return: bool,
    partial: Message,
}

impl EventReader {
    pub fn push(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
    }

    /// Skips comments, unknown fields, and events that have no data.
    pub fn next(&mut self) -> Option<Message> {
        loop {
            let mut name = self.next_line()?;
            if name.is_empty() {
                let message = std::mem::take(&mut self.partial);
                if !message.data.is_empty() {
                    return Some(message);
                }
            }
            let rest = name.split_off(memchr::memchr(b':', &name).unwrap_or(name.len()));
            let value = rest.strip_prefix(b": ").or(rest.strip_prefix(b":")).unwrap_or_default();
            match &*name {
                b"event" => self.partial.name = Bytes::copy_from_slice(value),
                b"data" => {
                    self.partial.data.extend_from_slice(value);
                    self.partial.data.extend_from_slice(b"\n");
                }
                _ => {}
            }
        }
    }

    /// How much of the next event's data has come.
    pub fn bytes_of_next(&self) -> usize {
        let unread = if self.unread.starts_with(b"data") { self.unread.len() } else { 0 };
        self.partial.data.len() + unread
    }

    fn next_line(&mut self) -> Option<BytesMut> {
        loop {
            let Some(end) = memchr::memchr2(b'\n', b'\r', &self.unread[self.searched..]) else {
                self.searched = self.unread.len();
                return None;
            };
            let mut line = self.unread.split_to(std::mem::take(&mut self.searched) + end + 1);
            let was_after_return =
                std::mem::replace(&mut self.is_after_return, line.ends_with(b"\r"));
            if !(was_after_return && *line == *b"\n") {
                line.truncate(line.len() - 1);
                return Some(line);
            }
        }
    }
}
