//! Command line of the testbed.

fn main() -> anyhow::Result<()> {
    stockade_testbed::emulator::serve_standard_streams()
}
