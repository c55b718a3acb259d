//! `init` and `certificate issue`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quic_handoff_config::{
    AdminConfig, AnyConfig, IdFormat, MAX_SEEDS, NodeConfig, ReplyMode, Role, RouterConfig,
    ServiceConfig, SiteConfig, SiteFiles, SiteKeyring, Validity, count_site_ports, export_config,
};
use quic_handoff_types::ServerId;

use crate::gateway::{Backends, export_connector};
use crate::lock::lock_path;
use crate::output::{print_outcome, print_progress};

pub const ADMIN_FILE: &str = "admin.toml";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The site's name: lowercase letters, digits and hyphens
    #[arg(long = "site", value_name = "NAME")]
    site_name: String,
    /// The address that clients connect to. Repeat it for IPv4 and IPv6
    #[arg(
        long = "service-address",
        value_name = "IP:PORT",
        required = true,
        value_delimiter = ','
    )]
    service_addresses: Vec<SocketAddr>,
    /// A node's site address. Repeat it for each node; server IDs count from 1
    #[arg(
        long = "node",
        value_name = "IP:PORT",
        required = true,
        value_delimiter = ','
    )]
    nodes: Vec<SocketAddr>,
    /// A router's site address. Repeat it for each
    #[arg(long = "router", value_name = "IP:PORT", value_delimiter = ',')]
    routers: Vec<SocketAddr>,
    /// Which process sends replies
    #[arg(long, default_value = "direct")]
    mode: Mode,
    /// A DNS name or IP address for the test certificate
    #[arg(
        long = "server-name",
        value_name = "NAME",
        default_value = "localhost",
        value_delimiter = ','
    )]
    server_names: Vec<String>,
    /// The application that nodes run
    #[arg(
        long,
        value_name = "NAME",
        default_value = "probe",
        requires_if("gateway", "connector")
    )]
    application: String,
    #[command(flatten)]
    backends: Backends,
    /// The address of the connector beside the backends, as nodes reach it
    #[arg(long, value_name = "IP:PORT", requires = "backends")]
    connector: Option<SocketAddr>,
    /// A web origin, such as `https://play.example`, whose pages may reach --backend. Repeat it for each
    #[arg(
        long = "allow-origin",
        value_name = "ORIGIN",
        requires = "backend",
        value_delimiter = ','
    )]
    allowed_origins: Vec<String>,
    /// Worker threads of each node, router and connector
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    workers: u8,
    /// The layout of connection IDs: encrypted or katran
    #[arg(long, value_name = "FORMAT", default_value = "encrypted", value_parser = parse_id_format)]
    connection_id_format: IdFormat,
    /// The port of each member's metrics_address. Members that share an IP address get the following ports
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mode {
    /// Every node owns the service address and replies itself
    Direct,
    /// Replies return through a router
    Relay,
}

#[derive(clap::Subcommand)]
pub enum CertificateCommand {
    /// Write ROLE.pem and ROLE.key, to add a member or to renew its certificate
    Issue {
        /// A directory that `init` created
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// `node-ID`, `admin` or `connector`
        #[arg(long)]
        role: Role,
        /// How long the certificate is valid
        #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..=3650))]
        days: u16,
    },
}

fn parse_id_format(text: &str) -> serde_json::Result<IdFormat> {
    serde_json::from_value(text.into())
}

pub fn run_init(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    ensure!(
        arguments.mode == Mode::Direct || !arguments.routers.is_empty(),
        "--mode relay needs at least one --router"
    );
    check_ports_are_disjoint(&arguments)?;
    arguments
        .backends
        .check_application(&arguments.application)?;

    // A path such as `missing/../site` resolves only once its directories exist.
    let describe_error = || format!("cannot create {}", directory.display());
    std::fs::create_dir_all(directory).with_context(describe_error)?;
    let _lock = lock_path(directory, "init command")?;
    ensure!(
        (directory.read_dir().with_context(describe_error)?.next()).is_none(),
        "{} is not empty, and init never replaces a site's keys; name a new directory",
        directory.display()
    );
    // The files appear under their final name only if all of them are valid.
    let staging = tempfile::tempdir_in(directory).with_context(describe_error)?;
    write_site(&arguments, staging.path())?;
    for entry in staging.path().read_dir()? {
        let entry = entry?;
        std::fs::rename(entry.path(), directory.join(entry.file_name()))?;
    }
    print_outcome(format_args!(
        "Wrote site {} to {}.\n\
         Copy each of its subdirectories to its machine, as /etc/quic-handoff.\n\
         Keep the rest private: site-ca.key issues certificates, and {ADMIN_FILE} controls the site.",
        arguments.site_name,
        directory.display()
    ));
    Ok(())
}

fn check_ports_are_disjoint(arguments: &Arguments) -> Result<()> {
    let port_count = count_site_ports(arguments.workers.into());
    let mut used_ports = BTreeSet::new();
    for address in arguments.nodes.iter().chain(&arguments.routers) {
        let mut ports = (usize::from(address.port())..).take(port_count);
        ensure!(
            ports.all(|port| used_ports.insert((address.ip(), port))),
            "the site address {address} overlaps another: with {} workers, each member uses {port_count} consecutive ports",
            arguments.workers
        );
    }
    Ok(())
}

fn write_site(arguments: &Arguments, directory: &Path) -> Result<()> {
    let files = SiteFiles::generate(directory, &arguments.site_name, &arguments.server_names)?;
    SiteKeyring::generate(arguments.connection_id_format)
        .save(&directory.join(SiteFiles::KEYRING_FILE))?;
    let mode = match arguments.mode {
        Mode::Direct => ReplyMode::Direct,
        Mode::Relay => ReplyMode::Relay,
    };
    let service = ServiceConfig::new(arguments.service_addresses.clone(), mode);
    let create_site_config = |address| SiteConfig {
        seeds: arguments
            .nodes
            .iter()
            .take(MAX_SEEDS)
            .map(|&address| address.into())
            .collect(),
        ..SiteConfig::new(&arguments.site_name, address)
    };
    let mut metrics_addresses = BTreeSet::new();
    let mut allocate_metrics_address = |address: SocketAddr| {
        (arguments.metrics_port?..=u16::MAX)
            .map(|port| SocketAddr::from((address.ip(), port)))
            .find(|address| metrics_addresses.insert(*address))
    };
    let gateway_application = (arguments.connector)
        .map(|address| {
            let metrics_address = allocate_metrics_address(address);
            export_connector(
                &files,
                &arguments.site_name,
                address,
                arguments.workers,
                metrics_address,
                &arguments.backends,
            )?;
if let Some(backend) = arguments.backends.backend {
            print_progress(format_args!(
                "warning: every native client that reaches the service address can use --backend {backend}, which sees the connector's address. Unless the backend authenticates its clients, set tls.client_ca or an authorization callback in each node.toml (docs/gateway.md)"
            ));
}
            let mut settings = arguments.backends.create_settings(address);
            settings.allowed_origins = Some(arguments.allowed_origins.clone());
            settings.to_application_config()
        })
        .transpose()?;
    for (server_id, &address) in (1..=u16::MAX).map(ServerId).zip(&arguments.nodes) {
        let path = directory.join(format!("node-{server_id}/node.toml"));
        let site = create_site_config(address);
        let mut config = NodeConfig {
            workers: arguments.workers.into(),
            metrics_address: allocate_metrics_address(address),
            ..files.create_node_config(server_id, site, service.clone(), &arguments.application)?
        };
        if let Some(application) = &gateway_application {
            config.application = application.clone();
        }
        export_config(&config, &path)?;
        AnyConfig::load(&path)?;
    }
    for (number, &address) in (1..).zip(&arguments.routers) {
        let path = directory.join(format!("router-{number}/router.toml"));
        let config = RouterConfig {
            workers: arguments.workers.into(),
            metrics_address: allocate_metrics_address(address),
            ..files.create_router_config(create_site_config(address), service.clone())
        };
        export_config(&config, &path)?;
        AnyConfig::load(&path)?;
    }
    let admin = files.create_admin_config(arguments.nodes.clone())?;
    Ok(admin.save(&files.directory().join(ADMIN_FILE))?)
}

pub fn run_certificate(command: CertificateCommand) -> Result<()> {
    let CertificateCommand::Issue {
        directory,
        role,
        days,
    } = command;
    let admin = AdminConfig::load(&directory.join(ADMIN_FILE))?;
    let mut files = SiteFiles::open(&directory, &admin.site_name)?;
    files.validity = Validity::from_days(days);
    let issued = files.renew_credentials(role)?;
    print_outcome(format_args!(
        "Wrote {} and {}, valid for {days} days.",
        issued.certificate.display(),
        issued.private_key.display()
    ));
    Ok(())
}
