use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_config::read_certificates;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts};

use super::get_default_timeout;

const MAX_FIRST_MESSAGE_SIZE: usize = 16 << 10;

/// The HTTP callback that authorizes each connection.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AuthorizationSettings {
    /// The `http` or `https` URL that gets a POST request.
    pub url: String,
    /// The absolute path of the callback's CA certificates. Defaults to the public CAs.
    pub ca_certificate: Option<PathBuf>,
    /// The time limit for the client's first message, and then for the callback.
    #[serde(
        default = "get_default_timeout",
        with = "quic_handoff_config::duration"
    )]
    #[schemars(with = "String")]
    pub timeout: Duration,
    /// The largest first message of a native client, up to 16384 bytes. With 0, there is none.
    ///
    /// The message follows a 2-byte length at the start of stream 0, and goes to the callback and not to
    /// the backend.
    #[serde(default)]
    pub max_first_message_size: usize,
}

impl AuthorizationSettings {
    /// The CAs that may issue the certificate of an `https` URL.
    pub(crate) fn load_root_certificates(&self) -> Result<RootCerts> {
        let Some(path) = &self.ca_certificate else {
            return Ok(RootCerts::WebPki);
        };
        let certificates = read_certificates(path).context("key authorization.ca_certificate")?;
        let certificates = certificates.iter();
        Ok((certificates.map(|der| Certificate::from_der(der).to_owned())).into())
    }

    /// No message quotes `url`, which may hold a password or an API key.
    pub(super) fn validate(&self) -> Result<()> {
        let uri: Uri = (self.url.parse()).context("authorization.url is not a valid URL")?;
        let scheme = uri.scheme_str().unwrap_or_default();
        ensure!(
            matches!(scheme, "http" | "https"),
            "authorization.url has the scheme {scheme:?}, but must start with http:// or https://"
        );
        if let Some(path) = &self.ca_certificate {
            ensure!(
                scheme == "https",
                "authorization.ca_certificate needs an https URL, but authorization.url starts with http://"
            );
            ensure!(
                path.is_absolute(),
                "authorization.ca_certificate = {path:?} must be an absolute path"
            );
        }
        ensure!(
            !self.timeout.is_zero(),
            "authorization.timeout = 0s must be above 0"
        );
        ensure!(
            self.max_first_message_size <= MAX_FIRST_MESSAGE_SIZE,
            "authorization.max_first_message_size = {} must be at most {MAX_FIRST_MESSAGE_SIZE}",
            self.max_first_message_size
        );
        Ok(())
    }
}
