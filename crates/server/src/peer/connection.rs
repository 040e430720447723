//! An open connection, which any worker may read or write without blocking.

use std::io::{self, BufRead, ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hopwire_directory::PublicKey;
use hopwire_model::Moment;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use socket2::SockRef;

use super::admission::Machine;
use super::frames::Frames;
use super::handshake::{ProcessId, Refusal, Verdict};
use super::{Counted, Route};
use hopwire_machine::clock;
use hopwire_machine::tls::Detached;

/// A reader takes about this much at a time, and then lets other connections have their turn.
pub const READ_BYTES: usize = 256 << 10;

pub struct Connection {
    pub route: Route,
    /// Where the other end was dialled, or says that it listens.
    pub address: Arc<str>,
    /// That the other end has proved, with TLS.
    pub key: Option<PublicKey>,
    pub process: ProcessId,
    pub socket: TcpStream,
    is_closed: AtomicBool,
    /// When it was opened or, if the other end does the choosing, when it was last heard on.
    favoured_at: AtomicU64,
    session: Option<Mutex<rustls::Connection>>,
    incoming: Mutex<Incoming>,
}

struct Incoming {
    encrypted: Vec<u8>,
    frames: Frames,
}

impl Connection {
    pub fn new(
        route: Route,
        address: Arc<str>,
        key: Option<PublicKey>,
        process: ProcessId,
        mut stream: Detached,
    ) -> Self {
        if let Some(session) = &mut stream.session {
            session.set_buffer_limit(Some(READ_BYTES));
        }
        Self {
            route,
            address,
            key,
            process,
            socket: stream.socket,
            is_closed: AtomicBool::new(false),
            favoured_at: AtomicU64::new(clock::now().0),
            session: stream.session.map(Mutex::new),
            incoming: Mutex::new(Incoming {
                encrypted: stream.read_ahead,
                frames: Frames::default(),
            }),
        }
    }

    pub fn check_leads_to(&self, machine: &Machine) -> Verdict {
        machine.check(self.key.as_ref())?;
        (machine.address == self.address).then_some(()).ok_or(Refusal::Elsewhere)
    }

    pub fn favoured_at(&self) -> Moment {
        Moment(self.favoured_at.load(Relaxed))
    }

    pub fn favour(&self) {
        self.favoured_at.store(clock::now().0, Relaxed);
    }

    /// Reads once, and adds the messages that are whole. After an error the connection is useless.
    pub fn read<M: DeserializeOwned>(
        &self,
        messages: &mut Vec<M>,
        count: impl FnOnce(&[u8], usize) -> Counted,
    ) -> io::Result<()> {
        // What the kernel still holds may be from a machine that has been shut out.
        if self.is_closed.load(Relaxed) {
            return Err(io::Error::new(ErrorKind::ConnectionAborted, "closed by this end"));
        }
        let Incoming { encrypted, frames } = &mut *self.incoming.lock();
        let plain = &mut frames.received;
        let received = match &self.session {
            None => self.receive(plain),
            Some(session) => {
                let received = self.receive(encrypted);
                decrypt(&mut session.lock(), encrypted, plain).and(received)
            }
        };
        frames.decode(messages, count)?;
        received
    }

    fn receive(&self, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.reserve(READ_BYTES);
        match rustix::io::read(&self.socket, spare_capacity(buffer)) {
            Ok(0) => {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end"));
            }
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        // Lets acknowledgements ride on the next write. Linux forgets this whenever one has waited
        // in vain.
        let _ = SockRef::from(&self.socket).set_tcp_quickack(false);
        Ok(())
    }

    /// Returns how much was taken. If the socket is full, that is `WouldBlock`.
    pub fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return (&self.socket).write(bytes) };
        self.flush()?;
        session.lock().writer().write(bytes)
    }

    /// Sends what TLS has taken and the socket has not.
    pub fn flush(&self) -> io::Result<()> {
        let Some(mut session) = self.session.as_ref().map(Mutex::lock) else { return Ok(()) };
        while session.wants_write() {
            session.write_tls(&mut &self.socket)?;
        }
        Ok(())
    }

    /// Ends both directions. Its reader finds that out, and reports it.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    /// Also discards what the kernel still holds, instead of sending it first.
    pub fn abort(&self) {
        let _ = SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
        self.close();
    }
}

fn decrypt(
    session: &mut rustls::Connection,
    encrypted: &mut Vec<u8>,
    plain: &mut Vec<u8>,
) -> io::Result<()> {
    let mut rest = &encrypted[..];
    loop {
        let state = session.process_new_packets();
        state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            plain.extend_from_slice(chunk);
            let length = chunk.len();
            reader.consume(length);
        }
        if rest.is_empty() || session.read_tls(&mut rest)? == 0 {
            encrypted.clear();
            return Ok(());
        }
    }
}
