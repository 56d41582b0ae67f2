//! Generates the gRPC code of the service contract. `proto` is a symbolic link, which `cargo package` resolves.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto/stockade/v1/service.proto");
    let descriptors = protox::compile(["stockade/v1/service.proto"], ["proto"])?;
    tonic_prost_build::configure().bytes(".").build_transport(false).compile_fds(descriptors)?;
    Ok(())
}
