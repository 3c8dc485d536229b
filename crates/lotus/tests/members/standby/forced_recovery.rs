//! `lotus admin force-recovery` on a primary site whose other site is down.

use super::*;

#[test]
fn names_standby_resume_while_the_site_waits_for_the_other_site() {
    let sites = Sites::start(1);
    sites.wait_until_synchronized("west");
    sites.0.run_command("down --dir east");
    sites.kill_site("west");
    let east = LocalCluster::open(&sites.0.get_path("east")).unwrap().with_executable(LOTUS);
    [0, 1].into_iter().for_each(|node| east.wipe_node(node).unwrap());
    east.start_node(2).unwrap();
    retry_until_ok(|| {
        let status = lotus_admin::ClusterStatus::fetch(east.get_config(), TIMEOUT);
        let text = status.nodes[2].status.to_string();
        let is_ready = status.is_waiting_for_site()
            && text.matches(r#""can_force_sole_voter":true"#).count() == 2;
        is_ready.then_some(()).ok_or(text)
    });
    let command = "admin force-recovery --dir east --majority-lost --accept-data-loss \
        --unconfirmed keep --timeout 10";

    sites.0.assert_failure(command, 1, "`lotus standby resume`");
}
