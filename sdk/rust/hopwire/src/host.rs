//! The host's functions. `docs/guest-abi.md` says what each does.

/// The host's name for an object that this transaction has read.
pub type Handle = u32;

/// What `fields` answers for an object that does not exist.
const ABSENT: usize = usize::MAX;

// A function is safe unless it writes through a pointer: the host checks every address it reads.
#[link(wasm_import_module = "hopwire")]
unsafe extern "C" {
    #[link_name = "arguments"]
    fn write_arguments(buffer: *mut u8, room: usize) -> usize;
    #[link_name = "caller_name"]
    fn write_caller_name(buffer: *mut u8, room: usize) -> usize;
    pub safe fn caller_role() -> u32;
    pub safe fn now() -> i64;
    pub safe fn request_time() -> i64;

    pub safe fn open(id: *const u8, id_length: usize, at: *const u8, at_length: usize) -> Handle;
    pub safe fn prefetch(id: *const u8, id_length: usize, at: *const u8, at_length: usize);
    #[link_name = "id"]
    fn write_id(handle: Handle, buffer: *mut u8, room: usize) -> usize;
    #[link_name = "fields"]
    fn write_fields(handle: Handle, buffer: *mut u8, room: usize) -> usize;
    pub safe fn create(handle: Handle);
    pub safe fn put(handle: Handle, fields: *const u8, length: usize);
    pub safe fn destroy(handle: Handle);

    pub safe fn tally_add(handle: Handle, index: u32, delta: i64);
    pub safe fn tally_try_add(handle: Handle, index: u32, delta: i64, min: i64, max: i64) -> u32;
    pub safe fn tally_value(handle: Handle, index: u32) -> i64;

    pub safe fn send(
        target: *const u8,
        target_length: usize,
        message: *const u8,
        message_length: usize,
        arguments: *const u8,
        arguments_length: usize,
        due: i64,
    ) -> Handle;
    pub safe fn cancel(letter: Handle) -> u32;

    pub safe fn reply(value: *const u8, length: usize);
    pub safe fn refuse(code: *const u8, code_length: usize, text: *const u8, text_length: usize);
}

pub fn arguments() -> Vec<u8> {
    // SAFETY: here and below, the host writes at most `room` bytes, which `fetch` has set aside.
    fetch(|buffer, room| unsafe { write_arguments(buffer, room) }).unwrap_or_default()
}

pub fn caller_name() -> String {
    text(fetch(|buffer, room| unsafe { write_caller_name(buffer, room) }))
}

pub fn id(handle: Handle) -> String {
    text(fetch(|buffer, room| unsafe { write_id(handle, buffer, room) }))
}

pub fn fields(handle: Handle) -> Option<Vec<u8>> {
    fetch(|buffer, room| unsafe { write_fields(handle, buffer, room) })
}

pub fn exists(handle: Handle) -> bool {
    // SAFETY: with no room, nothing is written.
    unsafe { write_fields(handle, std::ptr::null_mut(), 0) != ABSENT }
}

/// Asks for the length first: every byte that is set aside may have to travel with each hop.
fn fetch(write: impl Fn(*mut u8, usize) -> usize) -> Option<Vec<u8>> {
    let length = Some(write(std::ptr::null_mut(), 0)).filter(|&length| length != ABSENT)?;
    let mut bytes = vec![0; length];
    write(bytes.as_mut_ptr(), length);
    Some(bytes)
}

fn text(bytes: Option<Vec<u8>>) -> String {
    // SAFETY: the host gives names and ids as UTF-8.
    unsafe { String::from_utf8_unchecked(bytes.unwrap_or_default()) }
}
