//! Changes of the date in a market without a schedule.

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

#[test]
fn ends_a_reopening_auction_on_the_day_after_fast_clocks_were_corrected() {
    let script = |simulation: &mut Simulation, _| {
        let faults = (0..4).map(|node| Fault::StepClock { node, offset: 86_400 * SECOND as i64 });
        faults.clone().for_each(|fault| simulation.start_fault(&fault));
        simulation.run_for(2 * SECOND)?;
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        faults.for_each(|fault| simulation.end_fault(&fault));
        simulation.run_for(2 * SECOND)?;
        execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
        execute_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;
        let symbol = simulation.plan.instruments[0].symbol;
        execute_request(simulation, MarketRequest::Halt { symbol })?;

        simulation.submit_market_request(MarketRequest::Resume { symbol, auction_ms: Some(500) });
        simulation.run_for(SECOND)?;

        let actual = describe_days(simulation);
        assert!(actual.ends_with("halted reopening-auction continuous"), "{actual}");
        let last_time = list_feed(simulation).last().unwrap().timestamp.0 - WALL_TIME_ORIGIN;
        assert!(last_time <= simulation.now + SECOND, "{last_time}");
        Ok(())
    };
    assert_eq!(run_script(0, |_| {}, script), Vec::<String>::new());
}
