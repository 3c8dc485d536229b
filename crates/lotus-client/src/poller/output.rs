//! Executes the commands of the machines that have changed, and schedules their timers.

use super::{Connection, Poller, Slot};
use crate::socket::{BufferedSocket, Encryption};
use crate::{Command, StateMachine};
use lotus_types::prefetch;
use mio::{Interest, Poll, Token};
use std::io;

impl<M: StateMachine> Poller<M> {
    /// Makes a flush visit the machine at `index`.
    #[inline]
    pub(super) fn mark_dirty(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        if std::mem::replace(&mut slot.is_dirty, true) {
            return;
        }
        if slot.send_limiter.has_recent_send(self.send_budget.get_last_flush_time()) {
            self.busy_indexes.push(index);
        } else {
            self.quiet_indexes.push_back(index);
        }
    }

    /// With `may_gather`, leaves out the machines that have sent too recently, and the quiet ones
    /// beyond the budget of one iteration.
    pub(super) fn flush_machines(&mut self, may_gather: bool) {
        let (mut busy_indexes, now) = (std::mem::take(&mut self.busy_indexes), self.get_time());
        let changed_count = busy_indexes.len() + self.quiet_indexes.len();
        let limit = self.send_budget.start_flush(now, changed_count);
        // One send of a busy machine carries many requests, so those go first.
        busy_indexes.retain(|&index| {
            let must_wait = may_gather && now < self.slots[index].send_limiter.get_send_time(1);
            if !must_wait {
                self.flush_machine(index, now);
            }
            must_wait
        });
        self.busy_indexes = busy_indexes;
        let mut budget = limit.filter(|_| may_gather).unwrap_or(usize::MAX);
        while budget > 0
            && let Some(index) = self.quiet_indexes.pop_front()
        {
            // This machine's system call hides the cache misses of the next two.
            if let Some(&next_index) = self.quiet_indexes.front() {
                let slot = &self.slots[next_index];
                let key = slot.connection_keys.first().map(|&(_, key)| key);
                key.and_then(|key| self.connections.get(key)).map(prefetch);
            }
            self.quiet_indexes.get(1).inspect(|&&index| self.prefetch_machine(index));
            self.flush_machine(index, now);
            budget -= usize::from(self.slots[index].send_limiter.has_recent_send(now));
        }
    }

    fn flush_machine(&mut self, index: usize, now: u64) {
        self.execute_commands(index, now);
        self.slots[index].is_dirty = false;
        self.schedule_machine(index);
    }

    /// Updates the timer of the machine at `index`, and its position in the connect queue.
    #[inline]
    pub(super) fn schedule_machine(&mut self, index: usize) {
        let Slot { machine, queue_key, timers, .. } = &mut self.slots[index];
        if queue_key.is_some() {
            *queue_key = self.connect_queue.update_machine(index, machine, *queue_key);
        }
        let deadline = match queue_key {
            Some(_) => machine.get_deadline_without_connecting(),
            None => machine.get_next_deadline(),
        };
        if let Some(deadline) = deadline {
            self.timers.schedule_timer(index, timers, deadline);
        }
    }

    fn execute_commands(&mut self, index: usize, now: u64) {
        let Slot { machine, connection_keys, send_limiter, .. } = &mut self.slots[index];
        machine.drain_commands(|command| match command {
            Command::Connect(id, address) => {
                self.connection_count += 1;
                let entry = self.connections.vacant_entry();
                let number = self.connection_count;
                let encryption = match self.handshake_threads {
                    Some(_) if self.tls.get_scope().contains(address) => Ok(Encryption::Suspended),
                    _ => (self.tls.start_session(address))
                        .map(|session| session.map_or(Encryption::None, Encryption::Tls)),
                };
                let socket = encryption.and_then(|it| BufferedSocket::connect(address, it, number));
                match socket.and_then(|socket| register_socket(&self.poll, socket, entry.key())) {
                    Ok(socket) => {
                        if self.tls.is_enabled() {
                            self.connect_queue.attempts.start_attempt(entry.key(), now);
                        }
                        connection_keys.push((id, entry.key()));
                        entry.insert(Connection {
                            socket,
                            address,
                            number,
                            machine_index: index,
                            id,
                            is_readable: false,
                            is_closing: false,
                        });
                    }
                    Err(error) => {
                        self.last_error = Some((address, error));
                        self.failed_attempts.push((index, id));
                    }
                }
            }
            Command::Send(id, bytes) => {
                let Some(&(_, key)) = connection_keys.iter().find(|entry| entry.0 == id) else {
                    return;
                };
                let connection = &mut self.connections[key];
                send_limiter.record_send(now);
                // The peer's last messages, such as its logout, are still read.
                if !connection.is_closing
                    && let Err(error) = connection.socket.write(bytes)
                {
                    self.last_error = Some((connection.address, error));
                    connection.is_closing = true;
                    connection.mark_readable(key, &mut self.readable_keys);
                }
            }
            Command::Close(id) => {
                if let Some(position) = connection_keys.iter().position(|entry| entry.0 == id) {
                    let (_, key) = connection_keys.swap_remove(position);
                    self.connect_queue.attempts.end_attempt(key);
                    if self.connections.remove(key).is_readable {
                        self.readable_keys.retain(|&other_key| other_key != key);
                    }
                }
            }
        });
    }
}

fn register_socket(
    poll: &Poll,
    mut socket: BufferedSocket,
    key: usize,
) -> io::Result<BufferedSocket> {
    let interests = Interest::READABLE | Interest::WRITABLE;
    poll.registry().register(&mut socket.stream, Token(key), interests)?;
    Ok(socket)
}
