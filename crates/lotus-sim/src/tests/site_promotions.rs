//! What a site knows before it trades, and what a standby site claims before a promotion.

use super::generations::force_every_replica;
use super::scenarios::{PARTITION, REPLICAS, create_kill};
use super::sites::{get_role, run_sites, seal_first_site};
use crate::fault::{Fault, list_two_way_links};
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::Verdict;
use crate::sites::{Sites, call_node};
use lotus_access::ReferenceChange;
use lotus_node::{Node, PeerSite, RecordRequest, SiteChange, SiteRecord, SiteRole};
use lotus_types::{FirmId, JournalRecord, ProtectionEvent};
use std::time::Duration;

fn restart_nodes(sites: &mut Sites, index: usize, hosts: &[usize]) -> Verdict {
    let kill = create_kill(hosts);
    sites.sites[index].start_fault(&kill);
    // The link then drops the answers to the old processes.
    sites.run_for(5 * MILLISECOND)?;
    sites.sites[index].end_fault(&kill);
    Ok(())
}

fn wait_until_trading(sites: &mut Sites) -> Verdict {
    sites.wait_until(|sites| (sites.read_site(0).2 == 1).then_some(()).ok_or("no trading".into()))
}

fn is_waiting(sites: &mut Sites, host: usize) -> Option<bool> {
    call_node(&mut sites.sites[0], (host, None), |node| node.get_site_status().is_waiting)
}

#[test]
fn trades_after_a_restart_without_the_other_site_only_once_an_operator_resumes_it() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            restart_nodes(sites, 0, &Vec::from_iter(0..sites.sites[0].nodes.len()))?;
            sites.run_for(6 * SECOND)?;
            assert_eq!((sites.read_site(0).2, is_waiting(sites, 0)), (0, Some(true)));

            sites.resume_site(0)?;
            wait_until_trading(sites)
        },
    );
}

#[test]
fn confirms_a_restarted_node_through_its_peers_while_the_other_site_is_down() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            for host in 0..sites.sites[0].nodes.len() {
                restart_nodes(sites, 0, &[host])?;
                sites.run_for(SECOND)?;
                assert_eq!(is_waiting(sites, host), Some(false), "node {host}");
            }
            wait_until_trading(sites)
        },
    );
}

/// A node that is cut off then keeps trusting what it has last heard, as one does after a pause.
fn set_long_timeouts(plan: &mut Plan) {
    plan.replica.election_timeout = Duration::from_secs(1);
    (plan.venue.order_deadline, plan.venue.cancel_deadline) =
        (Duration::from_secs(1), Duration::from_secs(2));
    plan.detector.failure_timeout = Duration::from_secs(8);
}

fn create_cut(sites: &Sites, host: usize) -> Fault {
    let others = Vec::from_iter((0..sites.sites[0].nodes.len()).filter(|&it| it != host));
    Fault::Cut { links: list_two_way_links(&[host], &others) }
}

#[test]
fn takes_no_confirmation_from_a_node_that_has_missed_the_promotion() {
    run_sites(set_long_timeouts, |sites| {
        let hosts = Vec::from_iter(0..sites.sites[0].nodes.len());
        let (kill, cut) = (create_kill(&hosts), create_cut(sites, 3));
        sites.sites[0].start_fault(&kill);
        sites.sites[1].start_fault(&cut);
        sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
        sites.sites[1].start_fault(&create_kill(&REPLICAS));

        sites.sites[0].end_fault(&kill);
        sites.run_for(4 * SECOND)?;

        assert_eq!((sites.read_site(0).2, is_waiting(sites, 0)), (0, Some(true)));
        Ok(())
    });
}

#[test]
fn takes_no_confirmation_from_a_standby_site_whose_replacement_the_node_has_missed() {
    run_sites(
        |_| {},
        |sites| {
            let others = create_kill(&[0, 1, 3]);
            let first = create_kill(&[2]);
            sites.sites[0].start_fault(&first);
            let SiteRecord { epoch, token_key, peer, .. } = sites.read_site(0).0.unwrap();
            let peer = PeerSite { id: [9; 16], ..peer };
            sites.submit_change(0, SiteChange::Register { epoch, peer, token_key })?;
            sites.run_for(SECOND)?;
            sites.sites[0].start_fault(&others);

            sites.sites[0].end_fault(&first);
            sites.run_for(2 * SECOND)?;
            sites.sites[0].end_fault(&others);
            sites.run_for(4 * SECOND)?;

            assert_eq!((sites.read_site(0).2, is_waiting(sites, 2)), (0, Some(true)));
            Ok(())
        },
    );
}

#[test]
fn takes_over_from_no_node_that_has_missed_the_promotion_which_abandoned_the_switchover() {
    for is_restarted in [false, true] {
        run_sites(
            |_| {},
            |sites| {
                let hosts = Vec::from_iter(0..sites.sites[0].nodes.len());
                seal_first_site(sites)?;
                sites.run_for(2 * SECOND)?;
                let kill = create_kill(&[0]);
                sites.sites[0].start_fault(&kill);
                sites.submit_change(0, SiteChange::Promote { epoch: 2, time_ms: 0 })?;
                sites.sites[0].start_fault(&create_kill(&hosts[1..]));
                sites.sites[0].end_fault(&kill);
                if is_restarted {
                    restart_nodes(sites, 1, &hosts)?;
                }

                sites.set_link_cut(false);
                sites.run_for(8 * SECOND)?;

                assert_eq!(
                    (get_role(sites, 1), sites.read_site(1).2),
                    (Some(SiteRole::Standby), 0)
                );
                Ok(())
            },
        );
    }
}

#[test]
fn confirms_a_revocation_only_with_the_entries_that_cancel_its_orders() {
    run_sites(
        |_| {},
        |sites| {
            let read_copied_version = |sites: &mut Sites| {
                let read = |node: &Node| node.find_partition(PARTITION)?.find_copied_version();
                let versions = REPLICAS
                    .map(|host| call_node(&mut sites.sites[0], (host, Some(PARTITION)), read));
                versions.into_iter().flatten().flatten().max()
            };
            sites.sites[0].members.clear();
            sites.set_entries_lost(true);
            sites.run_for(500 * MILLISECOND)?;
            assert!(
                sites.sites[0]
                    .change_reference(0, ReferenceChange::SetFirmRevoked(FirmId(1), true))
            );
            sites.run_for(2 * SECOND)?;
            let read_version = |node: &Node| node.get_site_status().withdrawal_version;
            let version = call_node(&mut sites.sites[0], (0, None), read_version);
            assert!(read_copied_version(sites) < version);

            sites.set_entries_lost(false);
            sites.wait_until(|sites| {
                (read_copied_version(sites) >= version).then_some(()).ok_or("no copy".into())
            })?;

            let records = sites.sites[1].read_journals().unwrap().remove(0);
            assert!(records.iter().any(|record| matches!(
                record,
                JournalRecord::Protection(
                    _,
                    ProtectionEvent::SessionEnded { is_revoked: true, .. }
                )
            )));
            Ok(())
        },
    );
}

#[test]
fn is_superseded_by_a_request_of_a_promoted_site_but_not_of_one_that_hands_over() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            for (epoch, expected) in [(2, SiteRole::Primary), (3, SiteRole::Superseded)] {
                let request = RecordRequest {
                    epoch,
                    is_copying: false,
                    after_version: None,
                    needs_confirmation: false,
                };
                let answer = |node: &Node| node.answer_record_request(request, Vec::new());
                call_node(&mut sites.sites[0], (0, None), answer);
                sites.run_for(SECOND)?;

                assert_eq!(get_role(sites, 0), Some(expected));
            }
            assert_eq!(sites.read_site(0).2, 0);
            Ok(())
        },
    );
}

#[test]
fn remembers_a_forced_recovery_of_the_primary_site_after_a_restart_and_at_the_promotion() {
    run_sites(
        |_| {},
        |sites| {
            let leader = sites.sites[0].find_leader(PARTITION).unwrap();
            let kill = create_kill(&[(leader + 2) % 3]);
            sites.sites[0].start_fault(&kill);
            sites.run_for(SECOND)?;
            sites.wait_until_synchronized(1)?;
            sites.sites[0].members.clear();
            force_every_replica(&mut sites.sites[0], [leader, (leader + 1) % 3], &kill)?;
            sites.wait_for_partitions(1, |status| status.error.is_some())?;
            sites.run_for(SECOND)?;

            sites.set_link_cut(true);
            restart_nodes(sites, 1, &REPLICAS)?;
            sites.run_for(SECOND)?;
            sites.wait_for_partitions(1, |_| true)?;
            assert!(sites.read_site(1).1[&PARTITION].error.is_some());

            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            sites.wait_for_partitions(1, |status| !status.site.is_following)?;
            let status = &sites.read_site(1).1[&PARTITION];
            assert!(status.site.get_current_promotion().unwrap().has_diverged);
            assert_eq!(status.error, None);
            Ok(())
        },
    );
}

#[test]
fn reports_no_lag_after_an_election_until_the_primary_site_has_answered() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            restart_nodes(sites, 1, &REPLICAS)?;
            sites.run_for(SECOND)?;
            sites.wait_for_partitions(1, |_| true)?;
            assert_eq!(sites.read_site(1).1[&PARTITION].lag_ms, None);

            sites.set_link_cut(false);
            sites.wait_until_synchronized(1)
        },
    );
}

#[test]
fn has_every_entry_that_is_older_than_its_lag_although_its_source_is_cut_off() {
    run_sites(set_long_timeouts, |sites| {
        sites.set_link_cut(true);
        sites.run_for(300 * MILLISECOND)?;
        let [leader, requester] =
            sites.sites.each_ref().map(|it| it.find_leader(PARTITION).unwrap());
        let source = (leader + 1) % 3;
        sites.sites[0]
            .start_fault(&Fault::Delay { links: vec![(leader, source)], delay: 5 * SECOND });
        let read_commit_index =
            |node: &Node| node.find_partition(PARTITION).unwrap().group.get_commit_index();
        let mut commits = Vec::new();
        for _ in 0..8 {
            sites.sites[0].start_fault(&Fault::Overload { member: 0, request_count: 1 });
            sites.run_for(5 * MILLISECOND)?;
            let site = &mut sites.sites[0];
            commits.push((site.now, call_node(site, (leader, Some(PARTITION)), read_commit_index)));
        }

        let (requester, source) = ((requester, Some(PARTITION)), (source, Some(PARTITION)));
        let create_request = |node: &Node| node.create_entry_request(PARTITION).unwrap().0;
        let request = call_node(&mut sites.sites[1], requester, create_request).unwrap();
        let response =
            call_node(&mut sites.sites[0], source, |node| node.answer_entry_request(request));
        let mut batch =
            response.unwrap().batch.and_then(|it| it.read_entries(request.max_byte_count));
        assert_eq!(batch.as_ref().map(|it| (it.is_current, it.digest.is_some())), Ok((true, true)));
        call_node(&mut sites.sites[1], requester, |node| {
            while node.handle_entries(request, &mut batch) {}
        });
        sites.run_for(SECOND)?;

        let status = sites.read_site(1).1.remove(&PARTITION).unwrap();
        let complete_time = sites.sites[1].now - (status.lag_ms.unwrap() + 1) * MILLISECOND;
        let copied_index = status.site.source.map(|source| source.index);
        let (time, _) =
            commits.iter().find(|(_, index)| *index > copied_index).expect("an entry is missing");
        assert!(complete_time <= *time, "{status:?} at {complete_time}, but {commits:?}");
        Ok(())
    });
}
