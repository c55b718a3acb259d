//! Reading of TOML, PEM and secret files, and writing of configuration files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::error::{ConfigError, Validation};
use crate::staged_file::write_public_file;

/// The largest configuration or credential file, in bytes.
const MAX_FILE_SIZE: u64 = 4 << 20;

/// The most characters of a line that an error message quotes.
const MAX_QUOTED_LENGTH: usize = 120;

/// Whether a file's content may appear in an error message and be read by other users.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Secrecy {
    Public,
    Secret,
}

/// A configuration file whose relative paths start at its own directory.
pub trait ConfigFile: DeserializeOwned {
    /// Every path that the configuration names.
    fn collect_paths(&mut self) -> Vec<&mut PathBuf>;

    /// Checks the values. The error names the key, its value and the requirement.
    fn validate(&self) -> Validation;
}

/// Reads and validates a file, and makes its paths absolute.
pub fn load_config<T: ConfigFile>(path: &Path) -> Result<T, ConfigError> {
    let mut config: T = read_toml(path, Secrecy::Public)?;
    let absolute_path =
        std::path::absolute(path).map_err(|cause| ConfigError::io("read", path, cause))?;
    let directory = absolute_path.parent().unwrap_or(&absolute_path);
    for named_path in config.collect_paths() {
        *named_path = directory.join(&named_path);
    }
    config
        .validate()
        .map_err(|reason| ConfigError::invalid(path, reason))?;
    Ok(config)
}

/// Writes `config` with paths relative to the file, and without empty tables.
pub fn save_config<T: ConfigFile + Serialize + Clone>(
    config: &T,
    path: &Path,
) -> Result<(), ConfigError> {
    let mut config = config.clone();
    let directory = path.parent().unwrap_or(path);
    for named_path in config.collect_paths() {
        if let Ok(relative_path) = named_path.strip_prefix(directory) {
            *named_path = relative_path.to_owned();
        }
    }
    let mut table =
        toml::Table::try_from(config).map_err(|error| ConfigError::invalid(path, error))?;
    table.retain(|_, value| value.as_table().is_none_or(|section| !section.is_empty()));
    write_public_file(path, table.to_string().as_bytes())
}

/// Like [`save_config`], and copies every file that `config` names into the directory of `path`.
pub fn export_config<T: ConfigFile + Serialize + Clone>(
    config: &T,
    path: &Path,
) -> Result<(), ConfigError> {
    let mut config = config.clone();
    let directory = path.parent().unwrap_or(path);
    std::fs::create_dir_all(directory)
        .map_err(|cause| ConfigError::io("create", directory, cause))?;
    // The source of each file in the directory.
    let mut sources = BTreeMap::from([(path.to_owned(), PathBuf::new())]);
    for (index, named_path) in config.collect_paths().into_iter().enumerate() {
        let mut name = named_path.file_name().unwrap_or_default().to_owned();
        while (sources.get(&directory.join(&name))).is_some_and(|source| source != named_path) {
            name.push(format!(".{index}"));
        }
        let copy_path = directory.join(&name);
        // A running process may read the previous copy meanwhile.
        let staged_path = copy_path.with_added_extension(format!("{}.tmp", std::process::id()));
        std::fs::copy(&named_path, &staged_path)
            .and_then(|_| std::fs::rename(&staged_path, &copy_path))
            .map_err(|cause| ConfigError::io("copy", named_path, cause))?;
        sources.insert(copy_path.clone(), std::mem::replace(named_path, copy_path));
    }
    save_config(&config, path)
}

pub(crate) fn read_toml<T: DeserializeOwned>(
    path: &Path,
    secrecy: Secrecy,
) -> Result<T, ConfigError> {
    let text = read_text(path, secrecy)?;
    let convert_error = |key: Option<String>, error: toml::de::Error| {
        ConfigError::invalid(path, describe_toml_error(&text, key, &error, secrecy))
    };
    let deserializer =
        toml::Deserializer::parse(&text).map_err(|error| convert_error(None, error))?;
    serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let key = (error.path().iter().len() > 0).then(|| error.path().to_string());
        convert_error(key, error.into_inner())
    })
}

fn describe_toml_error(
    text: &str,
    key: Option<String>,
    error: &toml::de::Error,
    secrecy: Secrecy,
) -> String {
    let mut description = String::new();
    if let Some(prefix) = error
        .span()
        .filter(|span| span.end > 0)
        .and_then(|span| text.get(..span.start))
    {
        let line_index = prefix.matches('\n').count();
        description += &format!("line {}", line_index + 1);
        if let (Secrecy::Public, Some(line)) = (secrecy, text.lines().nth(line_index)) {
            let quoted: String = line.trim().chars().take(MAX_QUOTED_LENGTH).collect();
            description += &format!(" (`{}`)", quoted.replace(char::is_control, " "));
        }
        description += ": ";
        // Text that was copied from a web page often has no-break spaces, which look correct.
        let line = text.lines().nth(line_index).unwrap_or_default();
        let is_unusual_space =
            |character: &char| character.is_whitespace() && !matches!(character, ' ' | '\t');
        if let Some(space) = line.chars().find(is_unusual_space) {
            description += &format!(
                "it has the invisible character U+{:04X}: ",
                u32::from(space)
            );
        }
    }
    if let Some(key) = key {
        description += &format!("key {}: ", key.escape_debug());
    }
    // Serde quotes a string that it did not expect, which in a keyring may be a secret.
    match (secrecy, error.message().rsplit_once(", expected ")) {
        (Secrecy::Secret, Some((_, expected))) => description + "expected " + expected,
        _ => description + error.message(),
    }
}

/// Reads a UTF-8 file, without its byte order mark.
pub(crate) fn read_text(path: &Path, secrecy: Secrecy) -> Result<Zeroizing<String>, ConfigError> {
    let convert_error = |cause| ConfigError::io("read", path, cause);
    let file = File::open(path).map_err(convert_error)?;
    let metadata = file.metadata().map_err(convert_error)?;
    if metadata.is_dir() {
        return Err(ConfigError::invalid(path, "is a directory, not a file"));
    }
    let mode = metadata.permissions().mode() & 0o777;
    if secrecy == Secrecy::Secret && mode & 0o007 != 0 {
        return Err(ConfigError::invalid(
            path,
            format_args!(
                "holds a secret, but its mode {mode:04o} gives all users access; run `chmod 600` on it"
            ),
        ));
    }
    // The exact capacity avoids a reallocation, which would leave a copy that is not zeroized.
    let capacity = metadata.len().min(MAX_FILE_SIZE) as usize + 1;
    let mut text = Zeroizing::new(String::with_capacity(capacity));
    file.take(MAX_FILE_SIZE + 1)
        .read_to_string(&mut text)
        .map_err(convert_error)?;
    if text.len() as u64 > MAX_FILE_SIZE {
        return Err(ConfigError::invalid(
            path,
            format_args!("is larger than the limit of {MAX_FILE_SIZE} bytes"),
        ));
    }
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}
