//! Has tshark decrypt and dissect the traffic of a case, with the client's key log.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use etherparse::PacketBuilder;
use pcap_file::pcap::{PcapPacket, PcapWriter};

use crate::process::read_output;
use crate::proxy::{CapturedDatagram, Direction};

pub const KEY_LOG_FILE: &str = "keys.log";
const SERVER_PORT: u16 = 443;

/// Names of tshark's fields.
pub mod field {
    pub const CIPHER_SUITE: &str = "tls.handshake.ciphersuite";
    pub const CLOSE_CODE: &str = "quic.cc.error_code";
    pub const CONNECTION: &str = "quic.connection.number";
    pub const DECRYPTION_FAILURE: &str = "quic.decryption_failed";
    pub const FRAME_TYPE: &str = "quic.frame_type";
    pub const HANDSHAKE_RESET_TOKEN: &str = "tls.quic.parameter.stateless_reset_token";
    pub const KEY_PHASE: &str = "quic.key_phase";
    pub const MALFORMED: &str = "_ws.malformed";
    pub const EXPERT: &str = "_ws.expert.message";
    pub const NEW_ID_RESET_TOKEN: &str = "quic.nci.stateless_reset_token";
    pub const PACKET_NUMBER: &str = "quic.packet_number";
    pub const PATH_RESPONSE: &str = "quic.path_response.data";
    pub const RETIRED_SEQUENCE: &str = "quic.rci.sequence";
    pub const RETRY_TOKEN: &str = "quic.retry_token";
    pub const SELECTED_TICKET: &str = "tls.handshake.extensions.psk.identity.selected";
    pub const TOKEN: &str = "quic.token";

    pub(super) const ALL: [&str; 16] = [
        CIPHER_SUITE,
        CLOSE_CODE,
        CONNECTION,
        DECRYPTION_FAILURE,
        FRAME_TYPE,
        HANDSHAKE_RESET_TOKEN,
        KEY_PHASE,
        MALFORMED,
        EXPERT,
        NEW_ID_RESET_TOKEN,
        PACKET_NUMBER,
        PATH_RESPONSE,
        RETIRED_SEQUENCE,
        RETRY_TOKEN,
        SELECTED_TICKET,
        TOKEN,
    ];
}

pub struct CaptureFile<'a> {
    name: &'static str,
    datagrams: Vec<&'a CapturedDatagram>,
}

pub struct Dissection(Vec<Datagram>);

#[derive(Debug)]
struct Datagram {
    direction: Direction,
    /// The fields that are present. Commas separate the occurrences of one.
    fields: BTreeMap<&'static str, String>,
}

impl Dissection {
    /// Runs tshark on each of `files`, in the `directory` that has them and the key log.
    pub fn create(files: &[CaptureFile], directory: &Path) -> Result<Self> {
        let mut datagrams = Vec::new();
        for file in files {
            let output = read_output(
                Command::new("tshark")
                    .current_dir(directory)
                    // That dissector takes the bytes of WebTransport streams for HTTP/3 frames.
                    .args(["--disable-protocol", "http3"])
                    // Otherwise a protocol that is registered for the client's port takes precedence.
                    .args(["-d", &format!("udp.port=={SERVER_PORT},quic")])
                    .args(["-n", "-r", file.name, "-T", "fields", "-o"])
                    .arg(format!("tls.keylog_file:{KEY_LOG_FILE}"))
                    .args(field::ALL.iter().flat_map(|name| ["-e", name])),
            )?;
            ensure!(
                output.lines().count() == file.datagrams.len(),
                "tshark skipped datagrams"
            );
            datagrams.extend(output.lines().zip(&file.datagrams).map(|(line, datagram)| {
                Datagram {
                    direction: datagram.direction,
                    fields: (field::ALL
                        .into_iter()
                        .zip(line.split('\t').map(String::from)))
                    .filter(|(_, value)| !value.is_empty())
                    .collect(),
                }
            }));
        }
        Ok(Self(datagrams))
    }

    /// Every occurrence of the field `name` in one direction.
    pub fn list_values(&self, direction: Direction, name: &str) -> Vec<&str> {
        let datagrams = self
            .0
            .iter()
            .filter(|datagram| datagram.direction == direction);
        datagrams
            .flat_map(|datagram| datagram.iter_values(name))
            .collect()
    }

    /// Checks what must hold in every case.
    pub fn verify_packets(&self) -> Result<()> {
        let mut server_packets = BTreeSet::new();
        for (number, datagram) in (1..).zip(&self.0) {
            let context = || format!("tshark's frame {number}: {datagram:?}");
            datagram.verify().with_context(context)?;
            // Only a 1-RTT packet has a key phase, and it is the last of its datagram.
            if datagram.direction == Direction::ToClient
                && datagram.fields.contains_key(field::KEY_PHASE)
            {
                let packet = [field::CONNECTION, field::PACKET_NUMBER]
                    .map(|name| datagram.iter_values(name).last());
                ensure!(
                    server_packets.insert(packet),
                    "{}: the packet number is reused",
                    context()
                );
            }
        }
        Ok(())
    }
}

impl Datagram {
    fn iter_values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.fields
            .get(name)
            .into_iter()
            .flat_map(|values| values.split(','))
    }

    fn verify(&self) -> Result<()> {
        let has_field = |name| self.fields.contains_key(name);
        ensure!(!has_field(field::MALFORMED), "it is malformed");
        ensure!(
            !has_field(field::DECRYPTION_FAILURE)
                && (has_field(field::FRAME_TYPE) || has_field(field::RETRY_TOKEN)),
            "it does not decrypt"
        );
        ensure!(
            self.iter_values(field::CLOSE_CODE).all(|code| code == "0"),
            "it reports a transport error"
        );
        Ok(())
    }
}

/// Writes the traffic as the client's interface would show it.
///
/// Retry packets and the Initial packets that caused them get a file of their own, because tshark
/// looks up the keys of the first ClientHello, and some clients send a new one after a Retry.
pub fn write_captures<'a>(
    datagrams: &'a [CapturedDatagram],
    directory: &Path,
) -> Result<Vec<CaptureFile<'a>>> {
    let has_retry = datagrams.iter().any(is_retry);
    let (retry_exchange, others) = datagrams.iter().partition(|datagram| {
        is_retry(datagram)
            || has_retry && get_long_header_id(datagram) == get_long_header_id(&datagrams[0])
    });
    let mut files = Vec::from(
        [("capture.pcap", others), ("retry.pcap", retry_exchange)]
            .map(|(name, datagrams)| CaptureFile { name, datagrams }),
    );
    files.retain(|file| !file.datagrams.is_empty());
    for file in &files {
        write_capture(&file.datagrams, &directory.join(file.name))?;
    }
    Ok(files)
}

/// [RFC 9000 §17.2.5](https://www.rfc-editor.org/rfc/rfc9000#section-17.2.5)
fn is_retry(datagram: &CapturedDatagram) -> bool {
    matches!(datagram.payload[..], [0xf0..=0xff, ..])
}

/// The destination connection ID, if the first packet has a long header.
pub fn get_long_header_id(datagram: &CapturedDatagram) -> Option<&[u8]> {
    match &datagram.payload[..] {
        [0x80..=0xff, _, _, _, _, length, rest @ ..] => rest.get(..usize::from(*length)),
        _ => None,
    }
}

fn write_capture(datagrams: &[&CapturedDatagram], path: &Path) -> Result<()> {
    let mut writer = PcapWriter::new(BufWriter::new(File::create(path)?))?;
    for datagram in datagrams {
        let (source_port, destination_port) = match datagram.direction {
            Direction::ToServer => (datagram.client_port, SERVER_PORT),
            Direction::ToClient => (SERVER_PORT, datagram.client_port),
        };
        let (address, mut frame) = (Ipv4Addr::LOCALHOST.octets(), Vec::new());
        PacketBuilder::ethernet2([0; 6], [0; 6])
            .ipv4(address, address, 64)
            .udp(source_port, destination_port)
            .write(&mut frame, &datagram.payload)?;
        let time = datagram.time - datagrams[0].time;
        writer.write_packet(&PcapPacket::new(time, frame.len() as u32, &frame))?;
    }
    Ok(writer.into_writer().flush()?)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// tshark has a dissector of another protocol for each of these ports.
    #[test]
    fn datagram_from_the_port_of_another_protocol_is_dissected_as_quic() -> Result<()> {
        // A Retry packet needs no key: two IDs, the token `ab`, and the integrity tag.
        let packet = [&[0xf0, 0, 0, 0, 1, 1, 7, 1, 8, 0xab][..], &[0; 16]].concat();
        let datagrams = [34962, 34980, 44818].map(|client_port| CapturedDatagram {
            time: Instant::now(),
            direction: Direction::ToClient,
            client_port,
            payload: packet.clone(),
        });
        let directory = tempfile::tempdir()?;
        let files = write_captures(&datagrams, directory.path())?;
        let dissection = Dissection::create(&files, directory.path())?;
        let tokens = dissection.list_values(Direction::ToClient, field::RETRY_TOKEN);
        assert_eq!(tokens, ["ab"; 3]);
        Ok(())
    }
}
