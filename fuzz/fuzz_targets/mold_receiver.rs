#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lotus_fuzz::get_target("mold_receiver").check_input(input);
});
