#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lotus_fuzz::get_target("control_messages").check_input(input);
});
