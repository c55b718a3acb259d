//! Names the shared library's ABI version, which `install` also uses.

fn main() {
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libquic_handoff_c.so.0");
    println!("cargo::rerun-if-changed=build.rs");
}
