//! Reports that the member's engine or application rejects.

use crate::fixture::*;

/// Returns the position from which the session resumes, after its member has answered the report 2
/// of 3, which is message 4, with `reject`.
fn resume_after_reject(reject: &str, is_late: bool) -> u64 {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.enter_order(4, "b", 2);
    gateway.enter_order(5, "c", 3);
    if is_late {
        gateway.confirm_position(6);
    }
    let number = 6 + u32::from(is_late);
    gateway.send(&format!("{reject}|34={number}"));
    gateway.enter_order(number + 1, "d", 4);
    gateway.confirm_position(number + 2);
    gateway.log_on(&format!("34={}", number + 3));
    gateway.get_report_number()
}

#[test]
fn repeats_a_rejected_report_after_the_next_logon() {
    for reject in ["35=3|45=4|372=8|373=5", "35=3|45=4", "35=j|45=4|372=8|380=4"] {
        assert_eq!(resume_after_reject(reject, false), 1, "{reject}");
        assert_eq!(resume_after_reject(reject, true), 0, "{reject} after its confirmation");
    }
}

#[test]
fn repeats_nothing_after_the_reject_of_another_message_or_of_an_unsupported_type() {
    for reject in ["35=3|45=3|372=1|373=5", "35=j|45=4|372=8|380=3", "35=3|45=99", "35=j|380=0"] {
        assert_eq!(resume_after_reject(reject, false), 4, "{reject}");
    }
}

#[test]
fn confirms_a_rejected_report_once_the_member_has_accepted_its_repetition() {
    let mut gateway = Gateway::start();
    let request = gateway.enter_order(2, "a", 1);
    gateway.send("35=3|34=3|45=2|372=8|373=5");
    gateway.log_on("34=4");
    gateway.accept_order(&request, 1);
    gateway.complete_replay(1);

    gateway.resend("35=4|34=1|123=Y|36=3");
    gateway.resend("35=3|34=3|45=2|372=8|373=5");
    gateway.confirm_position(5);

    gateway.log_on("34=6");
    assert_eq!(gateway.get_report_number(), 1);
}

#[test]
fn confirms_nothing_after_a_logout_whose_gap_may_hide_a_reject() {
    let mut gateway = Gateway::start();
    gateway.enter_order(2, "a", 1);
    gateway.advance_time(1000);

    gateway.send("35=5|34=4");
    gateway.send("35=0|34=5|112=3");
    gateway.resend("35=4|34=3|123=Y|36=5");

    gateway.log_on("34=6");
    assert_eq!(gateway.get_report_number(), 0);
}

#[test]
fn repeats_a_report_whose_business_reject_has_no_message_number() {
    for (fields, expected) in
        [("372=8|379=0-2-7", 1), ("379=0-2-7", 1), ("372=8|379=9-2-7", 0), ("372=9|379=b", 0)]
    {
        for is_late in [false, true] {
            let actual = resume_after_reject(&format!("35=j|{fields}|380=4"), is_late);
            assert_eq!(actual, expected, "{fields}, is_late: {is_late}");
        }
    }
}
