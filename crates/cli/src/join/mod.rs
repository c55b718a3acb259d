//! `join`.

mod directory;

use std::fs::File;
use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use humantime::format_rfc3339_seconds;
use quic_handoff_admin::{JoinRequest, JoinResponse, SiteTls};
use quic_handoff_config::{
    HostAddress, JoinToken, MemberConfig, MemberFiles, NodeKey, SiteConfig, find_source_ip,
    write_public_file, write_secret_file,
};
use quic_handoff_types::ServerId;
use rand::seq::SliceRandom;
use rustls::AlertDescription;
use serde_json::json;

use crate::config_check::check_config;
use crate::node_set::parse_label;
use crate::output::{format_list, print_json_outcome, print_outcome, print_progress};
use crate::program::Program;
use directory::{Member, MemberDirectory};

/// The delay before the nodes are asked again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(
    after_help = "The other settings are those of the node that answers.\n\
    If --dir already has a member, at --address if that is given, nothing changes, and the token is not read."
)]
pub struct Arguments {
    /// A file with the output of `token create`, or - for standard input
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The new member's site address, on this machine [default: the IP address that reaches the first seed, with that seed's port]
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// The address that other members send to, if it differs from --address
    #[arg(long, value_name = "IP:PORT")]
    advertised_address: Option<SocketAddr>,
    /// The directory for the member's files, which get its owner
    #[arg(long = "dir", value_name = "DIR", default_value = "/etc/quic-handoff")]
    directory: PathBuf,
    /// The member's labels
    #[arg(long = "label", value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Worker threads
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    workers: Option<u8>,
    /// Where /metrics, /ready and /live are served [default: the first free port from that of the node that answers]
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// The nodes to contact [default: those in the token]
    #[arg(long = "seed", value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<HostAddress>,
    /// How long to try while no node can answer
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run_join(arguments: &Arguments, program: &Program<'_>) -> Result<()> {
    let directory = MemberDirectory::open(&arguments.directory)?;
    if let Some(member) = directory.find_member(arguments.address)? {
        return print_member(arguments, &member, "has already joined");
    }
    let mut token = read_token(&arguments.token_file)
        .with_context(|| format!("--token-file {}", arguments.token_file.display()))?;
    if !arguments.seeds.is_empty() {
        token.seeds.clone_from(&arguments.seeds);
    }
    // What can fail on this machine must do so before the token loses a use.
    let address = (arguments.address).map_or_else(|| select_address(&token.seeds), Ok)?;
    check_addresses(arguments, address)?;
    let staged = directory.stage_member(&token.site_name, token.get_kind())?;
    let key = NodeKey::generate()?;
    let request = JoinRequest {
        nonce: rand::random(),
        site_address: arguments.advertised_address.unwrap_or(address),
        certificate_request: (token.issuer.clone()).map(|issuer| (key.encode_public_key(), issuer)),
    };
    let (files, identity) = request_admission(&token, &request, arguments.timeout)?;

    files.write_shared(staged.directory())?;
    match (files.config, identity) {
        (MemberConfig::Node(mut config), Some((server_id, chain))) => {
            let credentials = &mut config.credentials;
            credentials.certificate = format!("node-{server_id}.pem").into();
            credentials.private_key = format!("node-{server_id}.key").into();
            let path = staged.directory().join(&credentials.certificate);
            write_public_file(&path, chain.as_bytes())?;
            let path = staged.directory().join(&credentials.private_key);
            write_secret_file(&path, key.encode_private_key().as_bytes())?;
            config.server_id = server_id;
            config.labels = arguments.labels.iter().cloned().collect();
            config.workers = arguments.workers.map_or(config.workers, usize::from);
            config.metrics_address =
                select_metrics_address(arguments, address, config.metrics_address);
            localize_site_config(arguments, address, &token, &mut config.site);
            config.save(&staged.config_path())?;
            let marker_path = config.get_marker_path(&staged.config_path());
            write_public_file(
                &marker_path,
                b"This node has joined a site that has a registry.\n",
            )?;
        }
        (MemberConfig::Router(mut config), None) => {
            config.labels = arguments.labels.iter().cloned().collect();
            config.workers = arguments.workers.map_or(config.workers, usize::from);
            config.metrics_address =
                select_metrics_address(arguments, address, config.metrics_address);
            localize_site_config(arguments, address, &token, &mut config.site);
            config.save(&staged.config_path())?;
        }
        _ => bail!("the node has answered with the files of another role"),
    }
    // The files stay even if they need an edit, because the token may be used up.
    let path = staged.commit()?;
    check_config(&path, program).context("the files are written, but need an edit")?;
    print_member(arguments, &Member::load(&path)?, "has joined")
}

fn read_token(path: &Path) -> Result<JoinToken> {
    let token = match path == "-" {
        true => JoinToken::read(io::stdin()),
        false => JoinToken::read(File::open(path)?),
    };
    token.map_err(anyhow::Error::msg)
}

/// The source of the route to the first seed that has one, with that seed's port.
fn select_address(seeds: &[HostAddress]) -> Result<SocketAddr> {
    let mut addresses = seeds.iter().flat_map(|it| it.resolve().unwrap_or_default());
    let find_source = |seed: SocketAddr| Some((find_source_ip(seed).ok()?, seed.port()).into());
    addresses.find_map(find_source).with_context(|| {
        format!(
            "this machine has no route to a seed: {}",
            format_list(seeds)
        )
    })
}

fn check_addresses(arguments: &Arguments, address: SocketAddr) -> Result<()> {
    let mut site = SiteConfig::new("site", address);
    site.advertised_address = arguments.advertised_address;
    (site.validate(arguments.workers.unwrap_or(1).into())).map_err(anyhow::Error::msg)?;
    UdpSocket::bind(address).with_context(|| format!("cannot bind --address {address}"))?;
    Ok(())
}

/// Asks the nodes in turn until one admits or refuses the machine.
fn request_admission(
    token: &JoinToken,
    request: &JoinRequest,
    timeout: Duration,
) -> Result<(MemberFiles, Option<(ServerId, String)>)> {
    let credentials = token.load_credentials().map_err(anyhow::Error::msg)?;
    let (tls, start_time) = (SiteTls::new(&credentials), Instant::now());
    let mut has_reported = false;
    loop {
        ensure!(
            SystemTime::now() <= credentials.expiry,
            "the token expired at {}; create another",
            format_rfc3339_seconds(credentials.expiry)
        );
        let (mut addresses, mut errors, mut may_recover) = (Vec::new(), Vec::new(), false);
        for seed in &token.seeds {
            match seed.resolve() {
                Ok(resolved) => addresses.extend(resolved),
                Err(error) => {
                    errors.push(format!("{seed}: {error}"));
                    may_recover = true;
                }
            }
        }
        addresses.shuffle(&mut rand::rng());
        for address in addresses {
            let (reason, is_temporary) = match request.send(&tls, address) {
                Ok(JoinResponse::Admitted { files, identity }) => return Ok((files, identity)),
                Ok(JoinResponse::Refused(reason)) => {
                    bail!(
                        "site {} has refused this machine: {reason}",
                        token.site_name
                    )
                }
                Ok(JoinResponse::Unavailable(reason)) => (reason, true),
                Err(error) => (describe_tls_error(&error).map(|reason| (reason, false)))
                    .unwrap_or_else(|| (error.to_string(), true)),
            };
            errors.push(format!("{address}: {reason}"));
            may_recover |= is_temporary;
            if start_time.elapsed() >= timeout {
                break;
            }
        }
        let (site_name, errors) = (&token.site_name, errors.join("\n  "));
        let error = anyhow!("no node of site {site_name} has admitted this machine:\n  {errors}");
        if !may_recover || start_time.elapsed() + RETRY_DELAY >= timeout {
            return Err(error);
        }
        if !std::mem::replace(&mut has_reported, true) {
            print_progress(format_args!("{error}\ntrying again until --timeout"));
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

fn describe_tls_error(error: &io::Error) -> Option<String> {
    Some(match error.get_ref()?.downcast_ref::<rustls::Error>()? {
        rustls::Error::InvalidCertificate(cause) => {
            format!("it is not a node of the token's site, or a clock is wrong ({cause})")
        }
        rustls::Error::AlertReceived(AlertDescription::CertificateExpired) => {
            "by its clock, the token has expired or is not valid yet".into()
        }
        rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            "its release has no `join`".into()
        }
        cause => format!("it does not accept the token ({cause})"),
    })
}

/// Replaces what is specific to the node that `site` is from.
fn localize_site_config(
    arguments: &Arguments,
    address: SocketAddr,
    token: &JoinToken,
    site: &mut SiteConfig,
) {
    let port_offset = address.port().wrapping_sub(site.address.port());
    site.upgrade_port = site.upgrade_port.map(|port| port.wrapping_add(port_offset));
    (site.address, site.advertised_address) = (address, arguments.advertised_address);
    for seed in &token.seeds {
        if matches!(seed, HostAddress::Name(..)) && !site.seeds.contains(seed) {
            site.seeds.push(seed.clone());
        }
    }
}

fn select_metrics_address(
    arguments: &Arguments,
    site_address: SocketAddr,
    inherited: Option<SocketAddr>,
) -> Option<SocketAddr> {
    arguments.metrics_address.or_else(|| {
        let inherited = inherited?;
        let ip = match inherited.ip() {
            ip if ip.is_unspecified() || ip.is_loopback() => ip,
            _ => site_address.ip(),
        };
        (inherited.port()..=u16::MAX)
            .map(|port| SocketAddr::new(ip, port))
            .find(|address| TcpListener::bind(address).is_ok())
    })
}

fn print_member(arguments: &Arguments, member: &Member, outcome: &str) -> Result<()> {
    let (site_name, path) = (&member.site.name, &member.config_path);
    if arguments.json {
        return print_json_outcome(
            &json!({ "site": site_name, "server_id": member.server_id, "config": path }),
        );
    }
    let subject = (member.server_id).map_or("the router".into(), |id| format!("node {id}"));
    let path = path.display();
    print_outcome(format_args!(
        "{subject} {outcome} site {site_name}; start it with {path}"
    ));
    Ok(())
}
