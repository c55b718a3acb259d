//! Generates the message types and their codec from `proto/`, without `protoc`.

use protox::prost_reflect::{DescriptorPool, Kind, MessageDescriptor};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["snapshot.proto", "group.proto"], ["proto"])?;
    let mut config = prost_build::Config::new();
    config
        .skip_debug([".quic_handoff.snapshot.Secret"])
        .type_attribute(".", "#[derive(serde::Serialize)]");
    let mut codec = String::new();
    for message in DescriptorPool::from_file_descriptor_set(descriptors.clone())?.all_messages() {
        // A bundle's header is small and has a `oneof`, so prost encodes it.
        if message.parent_file().name() != "group.proto" {
            codec += &implement_fields(&message);
        }
        // Every `bytes` field is redacted, so a field that is added later cannot leak.
        for field in message.fields().filter(|field| field.kind() == Kind::Bytes) {
            config.field_attribute(
                format!(".{}", field.full_name()),
                r#"#[serde(serialize_with = "crate::redaction::Redact::serialize_length")]"#,
            );
        }
    }
    config.compile_fds(descriptors)?;
    std::fs::write(std::env::var("OUT_DIR")? + "/fields.rs", codec)?;
    Ok(())
}

/// The source code that implements `wire::Fields` for `message`.
fn implement_fields(message: &MessageDescriptor) -> String {
    let mut fields: Vec<_> = message.fields().collect();
    fields.sort_by_key(|field| std::cmp::Reverse(field.number()));
    let (mut writes, mut reads) = (String::new(), String::new());
    for field in fields {
        let encoding = match field.kind() {
            Kind::Uint32 | Kind::Uint64 | Kind::Bool | Kind::Enum(_) => "Varint",
            Kind::Sint32 => "ZigZag",
            Kind::Fixed64 => "Fixed64",
            Kind::Bytes | Kind::String => "Delimited",
            Kind::Message(_) => "Nested",
            kind => panic!(
                "src/wire.rs has no encoding for {kind:?} {}",
                field.full_name()
            ),
        };
        let cardinality = match (field.is_list(), field.supports_presence()) {
            (true, _) => "repeated",
            (false, true) => "optional",
            (false, false) => "singular",
        };
        let (number, name) = (field.number(), field.name());
        writes += &format!("{encoding}::write_{cardinality}({number}, &self.{name}, writer);\n");
        reads +=
            &format!("{number} => {encoding}::read_{cardinality}(key, &mut self.{name}, input),\n");
    }
    format!(
        "impl Fields for crate::{} {{
            fn write_fields(&self, writer: &mut Writer) {{ {writes} }}

            #[inline(always)]
            fn read_field(&mut self, key: u64, input: &mut &[u8]) -> Option<()> {{
                match key >> 3 {{ {reads} _ => skip_field(key, input) }}
            }}
        }}\n",
        message.name()
    )
}
