//! The phases of one seed: overlapping faults, recovery, one tolerated fault, and recovery again.

use crate::days::DayOperator;
use crate::fault::Fault;
use crate::fault_generator::{FaultGenerator, generate_tolerated_fault};
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};

pub(crate) fn run_schedule(simulation: &mut Simulation, mut random: Random) -> Verdict {
    // Some seeds inject faults during the first election and logins.
    if random.draw_chance(90) {
        simulation.wait_until_healthy()?;
    }
    if let Some(plan) = simulation.plan.heavy_member {
        simulation.build_heavy_book(plan)?;
        simulation.start_heavy_command(plan)?;
    }
    simulation.set_trading(true);
    run_overlapping_faults(simulation, &mut random)?;
    if simulation.has_majority_power_loss && simulation.check_majority_loss()? {
        return simulation.check_surviving_history();
    }
    if simulation.has_majority_power_loss {
        simulation.recover_control_group()?;
    }
    simulation.complete_administration()?;
    simulation.wait_until_healthy()?;
    simulation.complete_upgrade()?;
    if simulation.plan.has_administration && random.draw_chance(50) {
        simulation.lose_random_node(&mut random)?;
    }

    // Slowed jobs that are still queued delay the next log segment, which would be a second fault.
    let end_time = simulation.nodes.iter().map(|node| node.slow_write_end_time).max();
    if let Some(end_time) = end_time.filter(|&time| time > simulation.now) {
        simulation.run_for(end_time - simulation.now)?;
        simulation.wait_until_healthy()?;
    }
    // The number of voters may have changed since the last fault.
    simulation.refresh_layout();
    let fault = generate_tolerated_fault(simulation, &mut random);
    simulation.check_failover(&fault)?;
    simulation.end_fault(&fault);
    simulation.run_for(random.draw_logarithmic(MILLISECOND..=100 * MILLISECOND))?;
    if random.draw_chance(25) {
        simulation.replace_disks_of_group(&mut random)?;
    }
    if !simulation.has_majority_power_loss {
        simulation.check_records()?;
    }
    simulation.check_history()
}

/// Starts faults at random times and returns when all have ended.
fn run_overlapping_faults(simulation: &mut Simulation, random: &mut Random) -> Verdict {
    let mut generator = FaultGenerator::new(random.fork());
    let mut operator = DayOperator::new(random.clone().fork());
    // A move takes several rounds of the placement process.
    let time_scale: u64 = if simulation.plan.has_administration { 4 } else { 1 };
    let max_gap = random.choose(&[20, 100, 300]) * MILLISECOND * time_scale;
    let max_duration =
        random.choose(&[50 * MILLISECOND, 400 * MILLISECOND, SECOND]) * time_scale.div_ceil(2);
    let mut remaining_count = random.draw_uniform(1..=16) * time_scale.div_ceil(2);
    let mut next_start_time = simulation.now + random.draw_uniform(0..=max_gap);
    let mut active_faults: Vec<(u64, Fault)> = Vec::new();
    loop {
        let end_times = active_faults.iter().map(|(end_time, _)| *end_time);
        let start_time = (remaining_count > 0).then_some(next_start_time);
        let Some(time) = end_times.chain(start_time).min() else { return Ok(()) };
        operator.run_until(simulation, time)?;
        for (_, fault) in active_faults.extract_if(.., |(end_time, _)| *end_time == time) {
            simulation.end_fault(&fault);
            if let Fault::Market { request } = fault {
                operator.repeat_request(crate::market::get_reopening_request(request), time);
            }
        }
        if start_time == Some(time) {
            let duration = random.draw_logarithmic(max_duration / 32..=max_duration);
            simulation.refresh_layout();
            let fault = match simulation.plan.has_administration && random.draw_chance(30) {
                true => simulation.draw_admin_fault(random),
                false => generator.generate_fault(simulation, duration),
            };
            simulation.start_fault(&fault);
            operator.draw_command(simulation);
            if remaining_count % 4 == 2 {
                simulation.submit_upgrade(time as usize % simulation.nodes.len());
            }
            active_faults.push((time + duration, fault));
            remaining_count -= 1;
            next_start_time += random.draw_logarithmic(max_gap / 64..=max_gap);
        }
    }
}
