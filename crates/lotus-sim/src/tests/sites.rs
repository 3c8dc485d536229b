//! A venue with a standby site. The random seeds cover switchovers and promotions under faults.

use super::generations::{force_every_replica, set_phase};
use super::logins::{BASE_EPOCH, Connection};
use super::scenarios::{PARTITION, REPLICAS, create_kill, run_script};
use crate::fault::{Fault, list_two_way_links};
use crate::market_data::MarketDataPlan;
use crate::network::{Service, get_address};
use crate::plan::{Plan, SECRET};
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use crate::sites::{Sites, call_node};
use lotus_access::ReferenceChange;
use lotus_node::{Node, OperatorCommand, RecordRequest, SiteChange, SiteRole};
use lotus_partition::{MarketRequest, MirrorBatch, MirrorCursor};
use lotus_protocol::{ClientMessage, LogoutReason, PROTOCOL_VERSION, ServerMessage};
use lotus_types::{
    BookControl, CommandIds, CommandSubject, FirmId, JournalRecord, OperatorAction,
    RestrictionScope, SessionId, SiteToken, TradingPhase,
};

pub(super) fn run_sites(adjust_plan: impl Fn(&mut Plan), script: impl Fn(&mut Sites) -> Verdict) {
    for seed in 0..2 {
        let violations = run_script(seed, &adjust_plan, |simulation, _| {
            simulation.set_trading(true);
            let mut sites = Sites::create(simulation, Random::new(seed))?;
            sites.wait_until_synchronized(1)?;
            // Nodes that have just started wait for the new site's first answer.
            sites.wait_until(|sites| {
                (sites.read_site(0).2 == 1).then_some(()).ok_or("no trading".into())
            })?;
            script(&mut sites)
        });
        assert_eq!(violations, [""; 0], "seed {seed}");
    }
}

pub(super) fn get_role(sites: &mut Sites, index: usize) -> Option<SiteRole> {
    sites.read_site(index).0.map(|record| record.role)
}

#[test]
fn catches_up_after_a_cut_link_and_reports_the_lag_meanwhile() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            sites.run_for(3 * SECOND)?;
            let lag_ms = sites.read_site(1).1[&PARTITION].lag_ms;
            assert!(lag_ms > Some(2500), "the lag is {lag_ms:?}");

            sites.set_link_cut(false);
            sites.check_clients()?;
            sites.check_copy(0)
        },
    );
}

#[test]
#[should_panic(expected = "the leader has handed over")]
fn known_issue_standby_catches_up_slowly() {
    run_sites(
        |plan| (plan.replica, plan.thread_counts) = (Default::default(), vec![1]),
        |sites| {
            sites.set_link_cut(true);
            sites.sites[0].set_trading(false);
            super::scenarios::send_traffic(&mut sites.sites[0], 40_000)?;
            sites.run_for(SECOND)?;
            let leader = sites.sites[1].find_leader(PARTITION).unwrap();
            for node in REPLICAS {
                sites.sites[1].start_fault(&Fault::SlowProcessor { node, cost: MILLISECOND / 2 });
            }

            sites.set_link_cut(false);
            for _ in 0..500 {
                sites.run_for(10 * MILLISECOND)?;
                // All replicas are equally slow, so a successor only fetches the batch again.
                let actual = sites.sites[1].find_leader(PARTITION);
                assert_eq!(actual, Some(leader), "the leader has handed over");
            }
            Ok(())
        },
    );
}

#[test]
fn trades_on_neither_site_while_the_link_is_cut_after_the_seal() {
    run_sites(
        |_| {},
        |sites| {
            seal_first_site(sites)?;
            let kill = create_kill(&REPLICAS);
            sites.sites[0].start_fault(&kill);
            sites.sites[0].end_fault(&kill);
            sites.run_for(4 * SECOND)?;
            assert_eq!([0, 1].map(|index| sites.read_site(index).2), [0, 0]);

            sites.set_link_cut(false);
            sites.switch_over(1, 1)?;
            sites.check_clients()?;
            sites.check_copy(1)
        },
    );
}

#[test]
fn accepts_no_feed_login_and_sends_no_line_while_a_site_waits_for_the_other() {
    let enable_lines = |plan: &mut Plan| {
        plan.market_data = Some(MarketDataPlan { faults: Default::default(), seed: 0 });
    };
    run_sites(enable_lines, |sites| {
        let kill = create_kill(&Vec::from_iter(0..sites.sites[0].nodes.len()));
        sites.sites[0].start_fault(&kill);
        sites.set_link_cut(true);
        sites.run_for(SECOND)?;
        let count_datagrams = |site: &Simulation| site.receivers.as_ref().unwrap().datagram_count;
        let initial_count = count_datagrams(&sites.sites[0]);

        sites.sites[0].end_fault(&kill);
        sites.run_for(5 * SECOND)?;

        let site = &mut sites.sites[0];
        assert_eq!(count_datagrams(site), initial_count);
        let login = ClientMessage::FeedLogin {
            protocol_version: PROTOCOL_VERSION,
            session: SessionId(0),
            secret: SECRET,
        };
        let mut connection = Connection::open_address(site, get_address(0, Service::Feed));
        connection.send_message(site, &login);
        let messages = connection.receive_messages(site, 100 * MILLISECOND)?;
        assert!(
            matches!(messages[..], [ServerMessage::Logout { reason: LogoutReason::Move, .. }]),
            "{messages:?}"
        );
        sites.set_link_cut(false);
        sites.run_for(5 * SECOND)?;
        assert!(count_datagrams(&sites.sites[0]) > initial_count);
        Ok(())
    });
}

#[test]
fn serves_no_partition_and_no_login_on_an_old_site_that_restarts_after_a_promotion() {
    run_sites(
        |_| {},
        |sites| {
            let kill = create_kill(&Vec::from_iter(0..sites.sites[0].nodes.len()));
            sites.sites[0].start_fault(&kill);
            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            sites.wait_for_partitions(1, |status| !status.site.is_following)?;

            sites.sites[0].end_fault(&kill);
            for step in 0..800 {
                // A leader would run an overdue uncross while the other site's answer is late.
                sites.set_link_cut(step < 600);
                sites.run_for(10 * MILLISECOND)?;
                assert_eq!(sites.read_site(0).2, 0, "step {step}");
                assert!(!sites.sites[0].members.iter().any(|member| member.is_logged_in()));
            }

            assert_eq!(get_role(sites, 0), Some(SiteRole::Superseded));
            sites.promote_site(1, 1)
        },
    );
}

/// Starts a switchover from site 0, which cannot complete until the link is repaired.
pub(super) fn seal_first_site(sites: &mut Sites) -> Verdict {
    sites.set_link_cut(true);
    let successor = sites.sites[1].plan.cluster_id.0;
    sites.submit_change(0, SiteChange::Switchover { epoch: 1, successor })?;
    sites.wait_for_partitions(0, |status| status.site.is_following)
}

#[test]
fn discards_a_kill_switch_that_missed_the_seal_before_the_site_trades_again() {
    for is_node_down in [false, true] {
        run_sites(
            |_| {},
            |sites| {
                let firm = sites.sites[0].plan.get_firm(0);
                let action = OperatorAction::KillSwitch { firm, is_engaged: true };
                let command = OperatorCommand { command_id: 1, action };
                let follower = (sites.sites[0].find_leader(PARTITION).unwrap() + 1) % 3;
                let others =
                    Vec::from_iter((0..sites.sites[0].nodes.len()).filter(|&it| it != follower));
                let cut = Fault::Cut { links: list_two_way_links(&[follower], &others) };
                let kill = create_kill(&[follower]);
                if is_node_down {
                    // It stores the command while it is cut off, and misses both switchovers.
                    sites.sites[0].start_fault(&cut);
                    sites.run_for(SECOND)?;
                }
                seal_first_site(sites)?;
                sites.run_for(SECOND)?;
                assert!(sites.sites[0].poll_operator_command(command).is_empty());
                sites.run_for(SECOND)?;
                if is_node_down {
                    sites.sites[0].start_fault(&kill);
                    sites.sites[0].end_fault(&cut);
                }

                sites.set_link_cut(false);
                sites.switch_over(1, 1)?;
                sites.switch_over(0, 2)?;
                if is_node_down {
                    sites.sites[0].end_fault(&kill);
                }
                sites.run_for(4 * SECOND)?;

                let subject = CommandSubject::Restriction(RestrictionScope::Firm(firm));
                assert_eq!(sites.sites[0].read_command_ids(Some(subject)), CommandIds::new());
                Ok(())
            },
        );
    }
}

#[test]
fn confirms_the_reference_data_of_a_sealed_partition() {
    run_sites(
        |_| {},
        |sites| {
            let expected = sites.sites[0].nodes[0].get_control().unwrap().get_version();
            seal_first_site(sites)?;

            let Simulation { nodes, now, .. } = &mut sites.sites[0];
            let versions = nodes
                .iter_mut()
                .flat_map(|it| it.access_shards(*now, Node::list_reference_versions));
            let actual = Vec::from_iter(versions.flatten());
            assert!(actual.iter().any(|it| it.0 == PARTITION && it.1 >= expected), "{actual:?}");
            Ok(())
        },
    );
}

#[test]
fn stops_a_cut_off_old_site_at_the_login_of_a_client_of_the_promoted_one() {
    run_sites(
        |_| {},
        |sites| {
            sites.check_clients()?;
            sites.wait_until_synchronized(1)?;
            sites.set_link_cut(true);
            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            // They would stop with `HistoryLost` when they return.
            sites.sites[0].subscribers.clear();
            sites.move_clients(1);
            sites.run_for(100 * MILLISECOND)?;
            sites.wait_until(|sites| {
                let members = &sites.sites[1].members;
                members.iter().all(|it| it.is_logged_in()).then_some(()).ok_or("no login".into())
            })?;
            assert_eq!(sites.read_site(0).2, 1);

            sites.move_clients(0);
            sites.run_for(5 * MILLISECOND)?;
            for step in 0..200 {
                sites.run_for(10 * MILLISECOND)?;
                assert!(!sites.sites[0].members.iter().any(|it| it.is_logged_in()), "step {step}");
            }

            assert_eq!(get_role(sites, 0), Some(SiteRole::Superseded));
            assert_eq!(sites.read_site(0).2, 0);
            Ok(())
        },
    );
}

fn send_login(site: &mut Simulation, serial: u64, site_token: SiteToken) -> Connection {
    let gateway = site.plan.nodes.iter().position(|node| node.is_gateway).unwrap();
    let connection = Connection::open(site, gateway);
    let login = ClientMessage::Login {
        protocol_version: PROTOCOL_VERSION,
        session: SessionId(1),
        secret: SECRET,
        login_epoch: BASE_EPOCH + serial,
        cancel_on_disconnect: false,
        is_auxiliary: false,
        skips_replay: false,
        site_token,
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        partitions: Vec::new(),
    };
    connection.send_message(site, &login);

    connection
}

#[test]
fn issues_no_token_of_the_next_epoch_while_it_hands_over() {
    run_sites(
        |_| {},
        |sites| {
            sites.sites[0].members.clear();
            let successor = sites.sites[1].plan.cluster_id.0;
            let _ = sites.try_change(0, SiteChange::Switchover { epoch: 1, successor });
            let (site, mut connections) = (&mut sites.sites[0], Vec::new());
            for serial in 0..40 {
                connections.push(send_login(site, serial, SiteToken::default()));
                site.run_for(MILLISECOND)?;
            }

            for mut connection in connections {
                for message in connection.receive_messages(site, MILLISECOND)? {
                    if let ServerMessage::LoginAccepted { site_token, .. } = message {
                        assert_eq!(site_token.epoch, 1);
                    }
                }
            }
            assert_eq!(get_role(sites, 0), Some(SiteRole::Standby));
            Ok(())
        },
    );
}

#[test]
fn is_superseded_by_the_token_of_a_promoted_site_that_has_missed_the_finalization() {
    run_sites(
        |plan| plan.new_release_percent = Some(100),
        |sites| {
            sites.set_link_cut(true);
            sites.sites[0].members.clear();
            sites.sites[0].complete_upgrade()?;
            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            sites.wait_for_partitions(1, |status| !status.site.is_following)?;
            sites.run_for(SECOND)?;
            let mut connection = send_login(&mut sites.sites[1], 0, SiteToken::default());
            let messages = connection.receive_messages(&mut sites.sites[1], SECOND)?;
            let ServerMessage::LoginAccepted { site_token, .. } = messages[0] else {
                panic!("{messages:?}")
            };

            let _connection = send_login(&mut sites.sites[0], 1, site_token);

            sites.run_for(SECOND)?;
            assert_eq!(get_role(sites, 0), Some(SiteRole::Superseded));
            Ok(())
        },
    );
}

#[test]
fn ignores_a_later_site_epoch_with_a_wrong_proof() {
    run_sites(
        |_| {},
        |sites| {
            let site = &mut sites.sites[0];
            // Its login would supersede theirs.
            site.members.clear();
            let mut connection = send_login(site, 0, SiteToken { epoch: 3, proof: 1 });

            let messages = connection.receive_messages(site, SECOND)?;
            let ServerMessage::LoginAccepted { site_token, .. } = messages[0] else {
                panic!("{messages:?}")
            };
            assert_eq!((site_token.epoch, get_role(sites, 0)), (1, Some(SiteRole::Primary)));
            Ok(())
        },
    );
}

/// Returns what `rejoin` would export from site `index`.
fn list_lost_records(sites: &mut Sites, index: usize) -> Vec<JournalRecord> {
    let state = &sites.read_site(1 - index).1[&PARTITION].site;
    let (journals, mut lost) = (sites.sites[index].open_journals().unwrap(), Vec::new());
    let promotion = state.find_promotion(sites.sites[index].plan.cluster_id.0).unwrap();
    journals.replay_lost_entries(PARTITION, promotion, |it| lost.push(it)).unwrap();
    lost
}

#[test]
fn exports_the_other_sites_promotion_as_lost_after_an_interrupted_switchover() {
    run_sites(
        |_| {},
        |sites| {
            sites.check_clients()?;
            sites.wait_until_synchronized(1)?;
            seal_first_site(sites)?;
            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            sites.wait_for_partitions(1, |status| !status.site.is_following)?;
            sites.move_clients(1);
            let phase = TradingPhase::Continuous;
            sites.sites[1].submit_market_request(MarketRequest::SetPhase { phase });
            sites.sites[1].set_trading(true);
            sites.run_for(SECOND)?;
            sites.submit_change(0, SiteChange::Promote { epoch: 2, time_ms: 0 })?;
            sites.wait_for_partitions(0, |status| !status.site.is_following)?;

            let lost = list_lost_records(sites, 1);
            let count_requests = |records: &[JournalRecord]| {
                records.iter().filter(|it| matches!(it, JournalRecord::Request(_))).count()
            };
            let [kept, all] = sites.sites.each_ref().map(|it| it.read_journals().unwrap());
            assert!(count_requests(&lost) > 0);
            assert_eq!(count_requests(&lost), count_requests(&all[0]) - count_requests(&kept[0]));
            Ok(())
        },
    );
}

#[test]
fn exports_exactly_what_a_cut_off_site_has_acknowledged_alone() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            sites.run_for(500 * MILLISECOND)?;
            sites.check_clients()?;
            sites.promote_site(1, 1)
        },
    );
}

#[test]
fn exports_the_entries_with_which_a_forced_recovery_has_replaced_copied_ones() {
    run_sites(
        |_| {},
        |sites| {
            let leader = sites.sites[0].find_leader(PARTITION).unwrap();
            let kill = create_kill(&[(leader + 2) % 3]);
            sites.sites[0].start_fault(&kill);
            sites.run_for(2 * SECOND)?;
            sites.wait_until_synchronized(1)?;
            sites.set_link_cut(true);
            sites.sites[0].members.clear();
            force_every_replica(&mut sites.sites[0], [leader, (leader + 1) % 3], &kill)?;
            set_phase(&mut sites.sites[0], TradingPhase::Continuous)?;
            sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            sites.wait_for_partitions(1, |status| !status.site.is_following)?;

            let lost = list_lost_records(sites, 0);
            let control = BookControl::SetPhase(TradingPhase::Continuous);
            let is_opening = |record| matches!(record, JournalRecord::Control { control: it, .. } if it == control);
            assert!(lost.into_iter().any(is_opening));
            Ok(())
        },
    );
}

#[test]
fn stops_both_sites_if_both_were_promoted_to_the_same_epoch() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            (0..2).try_for_each(|index| {
                sites.submit_change(index, SiteChange::Promote { epoch: 1, time_ms: 0 })
            })?;
            sites.set_link_cut(false);
            sites.run_for(4 * SECOND)?;

            assert_eq!([0, 1].map(|index| get_role(sites, index)), [Some(SiteRole::Superseded); 2]);
            assert_eq!([0, 1].map(|index| sites.read_site(index).2), [0, 0]);
            Ok(())
        },
    );
}

fn retain_one_day(plan: &mut Plan) {
    (plan.has_archive_directory, plan.retention.retained_day_count) = (true, Some(1));
}

fn end_days(sites: &mut Sites, day_numbers: std::ops::RangeInclusive<u32>) -> Verdict {
    let primary = usize::from(get_role(sites, 0) != Some(SiteRole::Primary));
    for day_number in day_numbers {
        let phase = TradingPhase::Continuous;
        for request in [MarketRequest::EndDay { day_number }, MarketRequest::SetPhase { phase }] {
            sites.sites[primary].submit_market_request(request);
            sites.run_for(SECOND)?;
        }
    }
    Ok(())
}

fn check_expiry(sites: &mut Sites) -> Result<(), String> {
    let start_index = sites.sites[0].open_journals().unwrap().get_start_index(PARTITION);
    (start_index > 1).then_some(()).ok_or("no day has expired".into())
}

#[test]
fn retains_a_day_that_the_standby_site_lacks_until_it_has_caught_up() {
    run_sites(retain_one_day, |sites| {
        sites.set_link_cut(true);
        end_days(sites, 1..=2)?;
        sites.run_for(3 * SECOND)?;
        assert!(check_expiry(sites).is_err());

        sites.set_link_cut(false);
        sites.wait_until_synchronized(1)?;
        sites.wait_until(check_expiry)
    });
}

#[test]
fn retains_a_day_for_the_standby_site_beside_a_replica_that_stopped_before_the_switchover() {
    run_sites(retain_one_day, |sites| {
        // The replicas exchange reports from the first expiry on.
        end_days(sites, 1..=2)?;
        let get_start_index =
            |sites: &mut Sites| sites.sites[1].open_journals().unwrap().get_start_index(PARTITION);
        sites.wait_until(|sites| {
            (get_start_index(sites) > 1).then_some(()).ok_or("no expiry".into())
        })?;
        sites.sites[1].start_fault(&create_kill(&[2]));
        sites.switch_over(1, 1)?;
        sites.wait_until_synchronized(0)?;
        sites.set_link_cut(true);

        // The standby site lacks the end of day 3, which is due after day 4.
        end_days(sites, 3..=4)?;
        sites.run_for(3 * SECOND)?;

        sites.set_link_cut(false);
        sites.wait_until_synchronized(0)
    });
}

fn prepare_zero_retention(plan: &mut Plan) {
    plan.has_archive_directory = true;
    let (market, protection) = (plan.market.clone(), plan.protection);
    plan.edited_rules = lotus_options::VenueRules { market, protection, ..Default::default() };
    plan.edited_rules.retention.retained_day_count = Some(0);
}

/// Makes the disks of the sites `indexes` critical, which include the standby site.
fn fill_disks(sites: &mut Sites, indexes: &[usize]) -> Verdict {
    sites.sites[0].set_trading(false);
    sites.run_for(2 * SECOND)?;
    // The recorded output gives way, so the disks are filled repeatedly.
    for _ in 0..6 {
        for &index in indexes {
            let Simulation { nodes, plan, .. } = &mut sites.sites[index];
            let free_bytes = Some(plan.store.disk_reserve_size * 3 / 4);
            nodes.iter_mut().for_each(|node| node.set_free_bytes(free_bytes));
        }
        sites.run_for(SECOND)?;
    }
    let status = sites.read_site(1).1.remove(&PARTITION);
    assert!(status.as_ref().and_then(|it| it.lag_ms).is_none_or(|lag| lag > 1000), "{status:?}");
    Ok(())
}

fn wait_for_standby_removal(sites: &mut Sites) -> Verdict {
    sites.wait_until(|sites| {
        let start_index = sites.sites[1].open_journals().unwrap().get_start_index(PARTITION);
        let error = super::retention::get_retention_error(&mut sites.sites[1], 0);
        (start_index > 1)
            .then_some(())
            .ok_or(format!("the standby site removes nothing: {error:?}"))
    })
}

#[test]
fn frees_a_standby_site_that_copies_no_entries_by_the_new_retention_setting() {
    run_sites(prepare_zero_retention, |sites| {
        end_days(sites, 1..=1)?;
        fill_disks(sites, &[1])?;

        super::retention::edit_settings(&mut sites.sites[0], 0)?;

        wait_for_standby_removal(sites)
    });
}

#[test]
fn frees_a_standby_site_without_a_closed_day_by_an_early_cut_and_follows_again() {
    // A simulated archive directory is on its node's disk.
    let adjust_plan = |plan: &mut Plan| {
        prepare_zero_retention(plan);
        plan.has_archive_directory = false;
        plan.edited_rules.retention.discards_unarchived_days = true;
    };
    for indexes in [&[1][..], &[0, 1]] {
        run_sites(adjust_plan, |sites| {
            sites.run_for(2 * SECOND)?;
            fill_disks(sites, indexes)?;
            super::retention::edit_settings(&mut sites.sites[0], 0)?;
            sites.run_for(SECOND)?;

            let reserve_byte_count = sites.sites[1].plan.store.disk_reserve_size as usize / 16;
            let cut = lotus_partition::EarlyCut { cut_count: 0, reserve_byte_count };
            let results = (0..sites.sites[1].nodes.len()).filter_map(|host| {
                let propose_cut = |node: &Node| node.propose_early_cut(cut);
                call_node(&mut sites.sites[1], (host, Some(PARTITION)), propose_cut)
            });
            assert_eq!(Vec::from_iter(results.flatten()), [PARTITION]);
            let request = MarketRequest::CutJournal { cut_count: 0 };
            super::trading_day::execute_request(&mut sites.sites[0], request)?;

            wait_for_standby_removal(sites)?;
            let nodes = sites.sites.iter_mut().flat_map(|site| &mut site.nodes);
            nodes.for_each(|node| node.set_free_bytes(None));
            sites.wait_until_synchronized(1)
        });
    }
}

#[test]
fn answers_with_the_records_of_many_changes_in_one_round_trip() {
    run_sites(
        |_| {},
        |sites| {
            sites.set_link_cut(true);
            for batch in 0..12 {
                let add_firm = |id| ReferenceChange::AddFirm(FirmId(id), format!("New firm {id}"));
                let changes = (100..200).map(|id| add_firm(100 * batch + id)).collect();
                assert_eq!(sites.sites[0].submit_changes(0, changes), Some(100));
                sites.run_for(300 * MILLISECOND)?;
            }
            let answer = |node: &Node| {
                let request = RecordRequest {
                    epoch: 1,
                    is_copying: true,
                    after_version: Some(0),
                    needs_confirmation: false,
                };
                let mut response = node.answer_record_request(request, Vec::new());
                while node.continue_record_response(&mut response) {}
                response.is_complete
            };
            assert_eq!(call_node(&mut sites.sites[0], (0, None), answer), Some(true));

            sites.set_link_cut(false);
            sites.check_clients()?;
            sites.check_copy(0)
        },
    );
}

#[test]
fn retains_only_one_more_day_for_the_standby_site() {
    run_sites(retain_one_day, |sites| {
        sites.set_link_cut(true);
        end_days(sites, 1..=3)?;
        sites.wait_until(check_expiry)?;

        sites.set_link_cut(false);
        sites.wait_for_partitions(1, |status| status.error.is_some())
    });
}

#[test]
fn expires_closed_days_at_each_sites_own_indexes() {
    run_sites(retain_one_day, |sites| {
        end_days(sites, 1..=2)?;
        sites.wait_until(|Sites { sites, .. }| {
            let starts =
                sites.each_ref().map(|it| it.open_journals().unwrap().get_start_index(PARTITION));
            (starts[0] > 1 && starts[1] > starts[0])
                .then_some(())
                .ok_or(format!("the starts are {starts:?}"))
        })?;

        sites.switch_over(1, 1)?;
        sites.check_clients()?;
        sites.check_copy(1)
    });
}

#[test]
fn stops_following_if_the_same_entries_give_other_output() {
    run_sites(
        |_| {},
        |sites| {
            let ids = sites.sites.each_ref().map(|site| site.plan.cluster_id.0);
            let corrupt_batch = |node: &Node| {
                let (request, _) = node.create_entry_request(PARTITION)?;
                let MirrorCursor::After(position) = request.cursor else { return None };
                let mut batch = Ok(MirrorBatch {
                    cursor: request.cursor,
                    entries: [(position, Default::default())].into(),
                    digest: Some(0),
                    is_current: true,
                    reference_version: 0,
                    evidence_age: None,
                });
                Some(node.handle_entries(request, &mut batch))
            };
            let Simulation { nodes, now, .. } = &mut sites.sites[1];
            nodes
                .iter_mut()
                .for_each(|node| _ = node.access_partition(*now, PARTITION, corrupt_batch));
            sites.wait_for_partitions(1, |status| status.error.is_some())?;

            sites.submit_change(0, SiteChange::Switchover { epoch: 1, successor: ids[1] })?;
            sites.run_for(2 * SECOND)?;
            assert_eq!(sites.read_site(1).2, 0);
            Ok(())
        },
    );
}
