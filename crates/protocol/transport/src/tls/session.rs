//! One TLS handshake, which can continue on another node.

use std::ops::Deref;

use aws_lc_rs::digest;
use quic_handoff_snapshot::{InvalidField, TlsInputs, require};
use rustls::HandshakeKind;
use rustls::PeerMisbehaved::KeyEpochWithPendingFragment;
use rustls::pki_types::UnixTime;
use rustls::quic::{self, KeyChange};

use super::TlsConfig;
use super::record::{Record, lend_record};
use crate::crypto::{
    CipherSuite, LongHeaderKeys, OneRttKeys, Secret, run_and_clear_deep_stack, run_and_clear_stack,
};
use crate::error::{ErrorCode, TransportError};
use crate::recovery::Space;

const HANDSHAKE_FAILURE_ALERT: u8 = 40;

/// The server's new CRYPTO data, by [`Space`].
pub(crate) type TlsOutput = [Vec<u8>; 3];

pub(crate) struct TlsSession {
    connection: quic::ServerConnection,
    config: TlsConfig,
    /// Absent only while rustls runs.
    record: Option<Box<Record>>,
    /// The space of the server's next message.
    write_space: Space,
    initial_output_length: usize,
    output_digest: digest::Context,
}

impl TlsSession {
    /// `server_parameters` is the transport parameters extension.
    pub(crate) fn new(config: &TlsConfig, server_parameters: Vec<u8>) -> Self {
        let record = Record {
            inputs: TlsInputs {
                server_parameters,
                ..TlsInputs::default()
            },
            ..Record::default()
        };
        Self::with_record(config, record)
    }

    fn with_record(config: &TlsConfig, record: Record) -> Self {
        let parameters = record.inputs.server_parameters.clone();
        Self {
            connection: quic::ServerConnection::new(
                config.server.clone(),
                quic::Version::V1,
                parameters,
            )
            .expect("TlsConfig enables TLS 1.3 with the QUIC cipher suites"),
            config: config.clone(),
            record: Some(Box::new(record)),
            write_space: Space::Initial,
            initial_output_length: 0,
            output_digest: digest::Context::new(&digest::SHA256),
        }
    }

    /// Whether the server has answered a ClientHello with its ServerHello.
    pub(crate) fn has_handshake_keys(&self) -> bool {
        self.write_space != Space::Initial
    }

    /// Processes the next bytes of the client's CRYPTO stream in `space`.
    pub(crate) fn read_input(
        &mut self,
        space: Space,
        bytes: &[u8],
        output: &mut TlsOutput,
    ) -> Result<(), TransportError> {
        let inputs = &mut self.get_record_mut().inputs;
        match space {
            Space::Initial => inputs.client_initial.extend_from_slice(bytes),
            _ => inputs.client_handshake.extend_from_slice(bytes),
        }
        let (sent_length, mut new_output) = (self.initial_output_length, TlsOutput::default());
        self.run_rustls(space, bytes, &mut new_output)?;
        if space == Space::Initial && self.verify_resumed_client().is_err() {
            new_output = self.restart_without_tickets()?;
            // A HelloRetryRequest has no random part, and was sent already.
            new_output[Space::Initial as usize].drain(..sent_length);
        }
        (output.iter_mut().zip(new_output)).for_each(|(output, new)| output.extend(new));
        Ok(())
    }

    /// Checks the chain that a ticket holds, which rustls accepts as it was when first presented.
    fn verify_resumed_client(&self) -> Result<(), rustls::Error> {
        if self.handshake_kind() == Some(HandshakeKind::Resumed)
            && let Some([certificate, intermediates @ ..]) = self.peer_certificates()
        {
            let verifier = &self.config.client_verifier;
            verifier.verify_client_cert(certificate, intermediates, UnixTime::now())?;
        }
        Ok(())
    }

    /// Answers the ClientHello with a full handshake, in which the client can present a renewed
    /// certificate.
    #[cold]
    fn restart_without_tickets(&mut self) -> Result<TlsOutput, TransportError> {
        let inputs = &self.get_record().inputs;
        let record = Record {
            inputs: TlsInputs {
                server_parameters: inputs.server_parameters.clone(),
                client_initial: inputs.client_initial.clone(),
                ..TlsInputs::default()
            },
            ignores_tickets: true,
            ..Record::default()
        };
        *self = Self::with_record(&self.config, record);
        self.read_recorded_input()
    }

    /// Passes the recorded messages to rustls one at a time, because it refuses bytes that follow a
    /// ClientHello in the same call.
    fn read_recorded_input(&mut self) -> Result<TlsOutput, TransportError> {
        let (inputs, mut output) = (&self.get_record().inputs, TlsOutput::default());
        for (space, stream) in [
            (Space::Initial, inputs.client_initial.clone()),
            (Space::Handshake, inputs.client_handshake.clone()),
        ] {
            let mut rest = &stream[..];
            while !rest.is_empty() {
                let header = rest
                    .first_chunk()
                    .map_or(0, |bytes| u32::from_be_bytes(*bytes));
                let message;
                (message, rest) = rest.split_at(rest.len().min(4 + header as usize % (1 << 24)));
                self.run_rustls(space, message, &mut output)?;
            }
        }
        Ok(output)
    }

    fn run_rustls(
        &mut self,
        space: Space,
        bytes: &[u8],
        output: &mut TlsOutput,
    ) -> Result<(), TransportError> {
        let tls_space = match space {
            Space::Initial => quic::Space::Initial,
            _ => quic::Space::Handshake,
        };
        let read_bytes = || self.connection.read_hs_in_space(bytes, tls_space);
        lend_record(&mut self.record, || run_and_clear_deep_stack(read_bytes))
            .map_err(|error| self.convert_error(error))?;
        loop {
            let messages = &mut output[self.write_space as usize];
            let start = messages.len();
            let key_change = lend_record(&mut self.record, || self.connection.write_hs(messages));
            self.output_digest.update(&messages[start..]);
            if self.write_space == Space::Initial {
                self.initial_output_length += messages.len() - start;
            }
            self.write_space = match key_change {
                None => return Ok(()),
                Some(KeyChange::Handshake { .. }) => Space::Handshake,
                Some(KeyChange::OneRtt { .. }) => Space::Application,
            };
        }
    }

    fn convert_error(&self, error: rustls::Error) -> TransportError {
        let code = match error {
            // https://www.rfc-editor.org/rfc/rfc9001#section-4.1.3
            rustls::Error::PeerMisbehaved(KeyEpochWithPendingFragment) => {
                ErrorCode::PROTOCOL_VIOLATION
            }
            _ => ErrorCode::from_alert(self.alert().map_or(HANDSHAKE_FAILURE_ALERT, u8::from)),
        };
        TransportError::new(code, error.to_string())
    }

    pub(crate) fn derive_handshake_keys(&self) -> Result<LongHeaderKeys, TransportError> {
        let (suite, client, server) = self.get_secrets(Space::Handshake)?;
        Ok(run_and_clear_stack(|| {
            LongHeaderKeys::new(suite, client, server)
        }))
    }

    /// Writes the keys to `destination`, for the same reason as [`OneRttKeys::restore_into`].
    pub(crate) fn derive_one_rtt_keys<'a>(
        &self,
        destination: &'a mut Option<OneRttKeys>,
    ) -> Result<&'a mut OneRttKeys, TransportError> {
        let (suite, client, server) = self.get_secrets(Space::Application)?;
        Ok(run_and_clear_stack(|| {
            destination.insert(OneRttKeys::new(suite, client.clone(), server.clone()))
        }))
    }

    fn get_secrets(&self, space: Space) -> Result<(CipherSuite, &Secret, &Secret), TransportError> {
        let suite = self
            .negotiated_cipher_suite()
            .and_then(|suite| CipherSuite::from_identifier(u16::from(suite.suite()).into()));
        match (
            suite,
            &self.get_record().secrets[2 * (space as usize - 1)..],
        ) {
            (Some(suite), [Some(client), Some(server), ..]) => Ok((suite, client, server)),
            _ => Err(TransportError::new(
                ErrorCode::INTERNAL_ERROR,
                format!("TLS did not derive the secrets of the {space:?} space"),
            )),
        }
    }

    fn get_record(&self) -> &Record {
        self.record.as_ref().expect("rustls has returned")
    }

    fn get_record_mut(&mut self) -> &mut Record {
        self.record.as_mut().expect("rustls has returned")
    }

    /// The approximate size in bytes of [`Self::to_snapshot`].
    pub(crate) fn estimate_snapshot_size(&self) -> usize {
        let inputs = &self.get_record().inputs;
        let chain = inputs.signature.iter().flat_map(|saved| &saved.chain);
        inputs.client_initial.len()
            + inputs.client_handshake.len()
            + self.initial_output_length
            + chain.map(Vec::len).sum::<usize>()
    }

    pub(crate) fn to_snapshot(&self) -> TlsInputs {
        TlsInputs {
            output_digest: self.output_digest.clone().finish().as_ref().to_vec(),
            ..self.get_record().inputs.clone()
        }
    }

    /// Replays `saved`, and returns the session with all of its output. Fails if this node's
    /// configuration or TLS library answers the client differently.
    pub(crate) fn from_snapshot(
        saved: &TlsInputs,
        config: &TlsConfig,
    ) -> Result<(Self, TlsOutput), InvalidField> {
        let share = saved.key_exchange.as_ref().map(|it| &it.server_share);
        let signature = saved.signature.as_ref().map(|it| &it.value);
        for (value, field) in [
            (
                Some(&saved.server_parameters),
                "handshake.tls.server_parameters length",
            ),
            (share, "handshake.tls.key_exchange.server_share length"),
            (signature, "handshake.tls.signature.value length"),
        ] {
            // rustls asserts that each fits its TLS encoding.
            let length = value.map_or(1, Vec::len);
            require(
                (1..=1 << 14).contains(&length),
                field,
                length,
                "1 to 16,384",
            )?;
        }
        let record = Record {
            inputs: saved.clone(),
            is_replaying: true,
            ..Record::default()
        };
        let mut session = Self::with_record(config, record);
        let refuse = |reason: &dyn std::fmt::Display| {
            let value = format_args!("refused ({reason})");
            InvalidField::new("handshake.tls", value, "acceptable to this node")
        };
        let output = (session.read_recorded_input()).map_err(|error| refuse(&error))?;
        (session.verify_resumed_client()).map_err(|error| refuse(&error))?;
        require(
            session.output_digest.clone().finish().as_ref() == saved.output_digest,
            "handshake.tls.output_digest",
            format_args!("that of other messages"),
            "that of this node's cipher suite, protocol and client authentication",
        )?;
        require(
            session.is_handshaking(),
            "handshake.tls.client_handshake",
            format_args!("complete"),
            "without the client's Finished",
        )?;
        session.get_record_mut().is_replaying = false;
        Ok((session, output))
    }
}

/// Gives access to what the handshake has negotiated.
impl Deref for TlsSession {
    type Target = quic::ServerConnection;

    fn deref(&self) -> &Self::Target {
        &self.connection
    }
}
