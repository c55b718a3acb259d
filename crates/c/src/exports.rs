//! The functions of the header, which convert and check their arguments.
//!
//! # Safety
//! Each pointer is null, or is valid as the header says.

use std::cell::RefCell;
use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::MutexGuard;
use std::time::Duration;

use bytes::Bytes;
use quic_handoff::Descriptor;
use quic_handoff_webtransport::validate_origin;

use crate::bridge::add_webtransport;
use crate::connection::{Command, Write};
use crate::error::{Error, ErrorKind, Result};
use crate::hub::{Hub, UnitId};
use crate::node::Node;
use crate::signals::run_with_blocked_signals;

/// The largest variable-length integer of QUIC.
const MAX_ERROR_CODE: u64 = (1 << 62) - 1;
/// A larger state or output could not move.
const MAX_DATA_LENGTH: usize = 1 << 30;

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// A pointer to a result, or null.
type Output<'a, T> = Option<&'a mut MaybeUninit<T>>;

/// A string that ends with a null byte, or null.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Text(*const c_char);

/// The start of a buffer, whose length is the next argument. It may be null if that is 0.
#[repr(transparent)]
struct Data(*const u8);

#[repr(C)]
struct Options {
    config_path: Text,
    name: Text,
    protocol: Text,
    state_version: u32,
    min_state_version: u32,
    max_state_version: u32,
    uses_groups: bool,
    takes_over: bool,
    uses_webtransport: bool,
    allowed_origins: Text,
}

#[repr(C)]
struct RawEvent {
    event_type: u32,
    connection: u64,
    group: u64,
    stream: u64,
    code: u64,
    data: *const u8,
    length: usize,
}

#[repr(C)]
struct RawConnectionInfo {
    epoch: u64,
    round_trip_time_us: u64,
    max_datagram_size: usize,
    client_address: [u8; 64],
}

impl Text {
    fn read_bytes(&self, parameter: &str) -> Result<&[u8]> {
        let pointer = require((!self.0.is_null()).then_some(self.0), parameter)?;
        // SAFETY: only C creates a `Text`, and the header requires a terminated string.
        Ok(unsafe { CStr::from_ptr(pointer) }.to_bytes())
    }

    fn read_string(self, parameter: &str) -> Result<String> {
        String::from_utf8(self.read_bytes(parameter)?.to_vec())
            .map_err(|error| ErrorKind::Invalid.with(format!("{parameter}: {error}")))
    }
}

impl Data {
    fn copy(self, length: usize) -> Result<Bytes> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        if length > MAX_DATA_LENGTH {
            let message = format!("length = {length} exceeds the limit of {MAX_DATA_LENGTH}");
            return Err(ErrorKind::Invalid.with(message));
        }
        let pointer = require((!self.0.is_null()).then_some(self.0), "data")?;
        // SAFETY: only C creates a `Data`, and the header requires `length` bytes there.
        Ok(Bytes::copy_from_slice(unsafe {
            std::slice::from_raw_parts(pointer, length)
        }))
    }
}

fn require<T>(pointer: Option<T>, parameter: &str) -> Result<T> {
    pointer.ok_or_else(|| ErrorKind::Invalid.with(format!("{parameter} must not be null")))
}

fn lock_hub(node: Option<&Node>) -> Result<MutexGuard<'_, Hub>> {
    Ok(require(node, "node")?.hub.lock())
}

fn check_error_code(code: u64) -> Result<u64> {
    match code <= MAX_ERROR_CODE {
        true => Ok(code),
        false => Err(ErrorKind::Invalid.with(format!("code = {code} must be below 2^62"))),
    }
}

/// Returns the `qh_result` of `action`, and records its error.
fn run_call(action: impl FnOnce() -> Result) -> c_int {
    let Err(Error { kind, message }) = action() else {
        return 0;
    };
    LAST_ERROR.set(CString::new(message).unwrap_or_default());
    kind as c_int
}

fn run_command(
    node: Option<&Node>,
    connection: u64,
    create: impl FnOnce() -> Result<Command>,
) -> c_int {
    run_call(|| {
        let command = create()?;
        lock_hub(node)?.push_command(connection, command)
    })
}

fn run_save(node: Option<&Node>, id: UnitId, data: Data, length: usize) -> c_int {
    run_call(|| {
        let bytes = data.copy(length)?;
        lock_hub(node)?.save_unit(id, bytes)
    })
}

fn create_descriptor(options: &Options) -> Result<Descriptor> {
    let (version, protocol) = (
        options.state_version,
        options.protocol.read_bytes("protocol")?,
    );
    let versions = options.min_state_version..=options.max_state_version;
    if !versions.contains(&version) {
        return Err(ErrorKind::Invalid.with(format!(
            "state_version = {version} must be within min_state_version and max_state_version, {versions:?}"
        )));
    }
    if !(1..=255).contains(&protocol.len()) {
        let message = format!("protocol of {} bytes must have 1 to 255", protocol.len());
        return Err(ErrorKind::Invalid.with(message));
    }
    if options.uses_webtransport && protocol == b"h3" {
        return Err(ErrorKind::Invalid.with("protocol = \"h3\" is taken by uses_webtransport"));
    }
    Ok(Descriptor {
        state_version: version,
        readable_state_versions: versions,
        ..Descriptor::new(&options.name.read_string("name")?, protocol)
    })
}

fn read_allowed_origins(text: Text) -> Result<String> {
    let origins = match text.0.is_null() {
        true => String::new(),
        false => text.read_string("allowed_origins")?,
    };
    if origins != "*" {
        (origins.split_whitespace().try_for_each(validate_origin))
            .map_err(|message| ErrorKind::Invalid.with(message))?;
    }
    Ok(origins)
}

#[unsafe(no_mangle)]
extern "C" fn qh_get_last_error() -> *const c_char {
    LAST_ERROR.with_borrow(|message| message.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn qh_start_node(options: Option<&Options>, node: Output<'_, Box<Node>>) -> c_int {
    run_call(|| {
        let (options, output) = (require(options, "options")?, require(node, "node")?);
        let path = OsStr::from_bytes(options.config_path.read_bytes("config_path")?);
        let (path, descriptor) = (path.into(), create_descriptor(options)?);
        let (uses_groups, takes_over) = (options.uses_groups, options.takes_over);
        let origins = read_allowed_origins(options.allowed_origins)?;
        let add_layer = move |bridge| add_webtransport(bridge, &origins);
        let node = run_with_blocked_signals(|| match options.uses_webtransport {
            true => Node::start(path, descriptor, uses_groups, takes_over, add_layer),
            false => Node::start(path, descriptor, uses_groups, takes_over, |bridge| bridge),
        });
        output.write(Box::new(node.map_err(|error| ErrorKind::Node.with(error))?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_shut_down_node(node: Option<&Node>) -> c_int {
    run_call(|| require(node, "node").map(Node::start_shutdown))
}

#[unsafe(no_mangle)]
extern "C" fn qh_reload_node(node: Option<&Node>) -> c_int {
    run_call(|| (require(node, "node")?.reload_config()).map_err(|it| ErrorKind::Node.with(it)))
}

#[unsafe(no_mangle)]
extern "C" fn qh_destroy_node(node: Option<Box<Node>>) {
    drop(node);
}

#[unsafe(no_mangle)]
extern "C" fn qh_poll(node: Option<&Node>, timeout_us: u64, event: Output<'_, RawEvent>) -> c_int {
    run_call(|| {
        let output = require(event, "event")?;
        let event = require(node, "node")?.poll(Duration::from_micros(timeout_us));
        output.write(RawEvent {
            event_type: event.event_type as u32,
            connection: event.connection,
            group: event.group,
            stream: event.stream,
            code: event.code,
            data: event.data.as_ptr(),
            length: event.data.len(),
        });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_get_descriptor(node: Option<&Node>) -> c_int {
    node.map_or(-1, |node| node.hub.descriptor.as_raw_fd())
}

#[unsafe(no_mangle)]
extern "C" fn qh_get_connection_info(
    node: Option<&Node>,
    connection: u64,
    info: Output<'_, RawConnectionInfo>,
) -> c_int {
    run_call(|| {
        let output = require(info, "info")?;
        let info = lock_hub(node)?.get_connection(connection)?.info;
        // An IPv6 address with a scope and a port has at most 58 characters.
        let (mut client_address, text) = ([0; 64], info.client_address.to_string());
        client_address[..text.len()].copy_from_slice(text.as_bytes());
        output.write(RawConnectionInfo {
            epoch: info.epoch,
            round_trip_time_us: info.round_trip_time.as_micros() as u64,
            max_datagram_size: info.max_datagram_size,
            client_address,
        });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_send_datagram(
    node: Option<&Node>,
    connection: u64,
    data: Data,
    length: usize,
) -> c_int {
    run_command(node, connection, || {
        data.copy(length).map(Command::SendDatagram)
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_broadcast_datagram(
    node: Option<&Node>,
    group: u64,
    data: Data,
    length: usize,
) -> c_int {
    run_call(|| {
        let bytes = data.copy(length)?;
        lock_hub(node)?.broadcast_datagram(group, bytes)
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_open_stream(
    node: Option<&Node>,
    connection: u64,
    is_bidirectional: bool,
    stream: Output<'_, u64>,
) -> c_int {
    run_call(|| {
        require(stream, "stream")?
            .write(lock_hub(node)?.open_stream(connection, is_bidirectional)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_write_stream(
    node: Option<&Node>,
    connection: u64,
    stream: u64,
    data: Data,
    length: usize,
    is_last: bool,
) -> c_int {
    run_command(node, connection, || {
        let bytes = data.copy(length)?;
        Ok(Command::Write(stream, Write::Data { bytes, is_last }))
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_reset_stream(
    node: Option<&Node>,
    connection: u64,
    stream: u64,
    code: u64,
) -> c_int {
    run_command(node, connection, || {
        Ok(Command::Write(
            stream,
            Write::Reset(check_error_code(code)?),
        ))
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_close_connection(
    node: Option<&Node>,
    connection: u64,
    code: u64,
    reason: Text,
) -> c_int {
    run_command(node, connection, || {
        Ok(Command::Close(
            check_error_code(code)?,
            reason.read_string("reason")?,
        ))
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_join_group(node: Option<&Node>, connection: u64, name: Text) -> c_int {
    run_command(node, connection, || {
        name.read_string("name").map(Command::JoinGroup)
    })
}

#[unsafe(no_mangle)]
extern "C" fn qh_leave_group(node: Option<&Node>, connection: u64) -> c_int {
    run_command(node, connection, || Ok(Command::LeaveGroup))
}

#[unsafe(no_mangle)]
extern "C" fn qh_save_connection(
    node: Option<&Node>,
    connection: u64,
    data: Data,
    length: usize,
) -> c_int {
    run_save(node, UnitId::Connection(connection), data, length)
}

#[unsafe(no_mangle)]
extern "C" fn qh_save_group(node: Option<&Node>, group: u64, data: Data, length: usize) -> c_int {
    run_save(node, UnitId::Group(group), data, length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_does_not_start_with_an_origin_that_no_browser_sends() {
        // Valid options get as far as the missing file.
        for (origins, expected) in [
            (c"*", ErrorKind::Node),
            (c"https://a.example http://b.example:8080", ErrorKind::Node),
            (c"a.example", ErrorKind::Invalid),
            (c"https://a.example/", ErrorKind::Invalid),
            (c"https://a.example,https://b.example", ErrorKind::Invalid),
            (c"* https://a.example", ErrorKind::Invalid),
        ] {
            let options = Options {
                config_path: Text(c"/nonexistent/node.toml".as_ptr()),
                name: Text(c"test".as_ptr()),
                protocol: Text(c"test/1".as_ptr()),
                state_version: 1,
                min_state_version: 1,
                max_state_version: 1,
                uses_groups: false,
                takes_over: false,
                uses_webtransport: true,
                allowed_origins: Text(origins.as_ptr()),
            };
            let result = qh_start_node(Some(&options), Some(&mut MaybeUninit::uninit()));
            assert_eq!(result, expected as c_int, "{origins:?}");
        }
    }
}
