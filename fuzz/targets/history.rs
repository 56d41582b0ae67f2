#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    stockade_simulator::fuzzing::fuzz_history(data);
});
