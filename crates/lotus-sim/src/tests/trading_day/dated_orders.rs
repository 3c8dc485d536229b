//! Good-till-date orders in a market that never closes.

use super::*;

#[test]
fn expires_an_order_after_its_date_in_utc_without_an_end_of_day() {
    let violations = run_script(
        0,
        |_| {},
        |simulation, _| {
            let today = BusinessDate::from_timestamp(Timestamp(WALL_TIME_ORIGIN));
            for day_count in [0, 1] {
                let mut order = create_order(day_count.into(), Side::Buy, 10);
                let Action::New { time_in_force, options, .. } = &mut order else { panic!() };
                *time_in_force = TimeInForce::GoodTillDate;
                options.terms.expire_date = BusinessDate(today.0 + day_count);
                send_action(simulation, order)?;
            }

            let offset = 86_400 * SECOND as i64;
            (0..4).for_each(|node| simulation.start_fault(&Fault::StepClock { node, offset }));
            simulation.run_for(3 * SECOND)?;

            let reports = list_reports(simulation);
            let (order_id, reason) = (OrderId(0), CancelReason::Expired);
            assert!(
                matches!(reports[2..], [ReportKind::Canceled { order_id: id, reason: it, .. }] if (id, it) == (order_id, reason)),
                "{reports:?}"
            );
            Ok(())
        },
    );
    assert_eq!(violations, Vec::<String>::new());
}
