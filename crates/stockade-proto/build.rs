//! Generates the gRPC code. `proto` is a symbolic link, which `cargo package` replaces with the files.

use std::{env, error::Error, fs, path::Path};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto/stockade/v1");
    let descriptors =
        protox::compile(["stockade/v1/stockade.proto", "stockade/v1/replication.proto"], ["proto"])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    tonic_prost_build::configure()
        .bytes(".")
        .extern_path(".stockade.v1.SubmissionBatch", "crate::SubmissionBatch")
        .codec_path("crate::codec::BoundedCodec")
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}
