//! `docs/configuration.md`, from the doc comments and defaults of the files' types.

use quic_handoff_config::{AdminConfig, NodeConfig, RouterConfig};
use quic_handoff_gateway::{ConnectorConfig, GatewaySettings};
use schemars::JsonSchema;
use schemars::generate::SchemaSettings;
use serde_json::Value;

use crate::{check_page, format_summary};

/// Each top-level key of a file, with its lines and those of the keys below it.
type Entries = Vec<(String, String)>;

#[test]
fn configuration_page_is_current() {
    let node_entries = list_entries::<NodeConfig>();
    let mut text = format_file("Node", &node_entries, &[]);
    for (title, entries) in [
        ("Router", list_entries::<RouterConfig>()),
        ("Administrator", list_entries::<AdminConfig>()),
        ("Connector", list_entries::<ConnectorConfig>()),
        ("Gateway settings", list_entries::<GatewaySettings>()),
    ] {
        text += &format_file(title, &entries, &node_entries);
    }
    check_page("configuration.md", &text);
}

fn format_file(title: &str, entries: &Entries, node_entries: &[(String, String)]) -> String {
    let (shared_entries, own_entries): (Vec<_>, Vec<_>) =
        entries.iter().partition(|it| node_entries.contains(it));
    let mut text = format!("\n## {title}\n\n");
    if !shared_entries.is_empty() {
        let names: Vec<_> = shared_entries.iter().map(|it| it.0.as_str()).collect();
        text += &format!("As in a node's file: `{}`.\n\n", names.join("`, `"));
    }
    text.extend(own_entries.iter().map(|(_, lines)| lines.as_str()));
    text
}

fn list_entries<T: JsonSchema>() -> Entries {
    let settings = SchemaSettings::default().with(|it| it.inline_subschemas = true);
    let schema = settings.into_generator().into_root_schema_for::<T>();
    format_table("", schema.as_value())
}

/// Values come before tables, and required keys before optional ones.
fn format_table(prefix: &str, table: &Value) -> Entries {
    let is_required = |name: &str| {
        (table["required"].as_array()).is_some_and(|names| names.iter().any(|it| it == name))
    };
    let mut keys = Vec::from_iter(table["properties"].as_object().unwrap());
    keys.sort_by_key(|(name, key)| (key["properties"].is_object(), !is_required(name)));
    let format_entry = |(name, key): (&String, &Value)| {
        let lines = format_key(&format!("{prefix}{name}"), key, is_required(name));
        (name.clone(), lines)
    };
    keys.into_iter().map(format_entry).collect()
}

fn format_key(path: &str, key: &Value, is_required: bool) -> String {
    let format_children = |prefix: String, table: &Value| -> String {
        let entries = format_table(&prefix, table).into_iter();
        entries.map(|(_, lines)| lines).collect()
    };
    if key["properties"].is_object() {
        return format_children(format!("{path}."), key);
    }
    let default = &key["default"];
    let note = if is_required {
        " (required)".to_owned()
    } else if default.is_null() || default.is_array() {
        String::new()
    } else {
        format!(" (`{default}`)")
    };
    let summary = format_summary(key["description"].as_str().expect(path));
    let mut lines = format!("- `{path}`{note}: {summary}\n");
    if key["items"]["properties"].is_object() {
        lines += &format_children(format!("{path}[]."), &key["items"]);
    }
    lines
}
