//! Rotations and revocations in a venue with two sites.

use super::*;

#[test]
fn reaches_the_other_site_during_a_rotation_and_takes_a_refused_secret_for_a_running_site() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.wait_until_synchronized("west");
    run("down --dir east");
    sites.rotate_admin_secret("east", false);
    run("up --dir east --detach");
    sites.wait_for_status("east", "The other site is the standby");
    sites.buy_share("east", 1);

    run("down --dir east");
    let secret = load_cluster_config(&sites.0.get_path("east")).unwrap().admin_secret;
    secret.retire_previous().unwrap();
    run("up --dir east --detach");

    sites.0.assert_failure("standby promote --dir west --primary-is-stopped", 1, "still runs");
    let resumption = "standby resume --dir east --other-was-not-promoted";
    sites.0.assert_failure(resumption, 1, "refuses this directory's admin secret");
}

#[test]
fn ignores_a_site_token_that_a_retired_admin_secret_has_signed() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.wait_until_synchronized("west");
    sites.kill_site("east");
    // This site stands for the holder of the old secret, who can prove any epoch.
    sites.promote_site("west");
    let site_token = sites.buy_share("west", 1).1.site_token;
    sites.kill_site("west");
    sites.rotate_admin_secret("east", true);
    run("up --dir east --detach");
    // The previous release starts to trade by itself.
    sites.0.create_command("standby resume --dir east --other-was-not-promoted").output().unwrap();

    let position = SessionPosition { site_token, ..sites.buy_share("east", 2).1 };
    Client::connect(sites.create_options("east"), Some(position), TIMEOUT / 10).unwrap();

    assert!(run("standby status --dir east").contains("is the primary"));
}

#[test]
fn is_superseded_by_a_token_of_a_site_that_has_yet_to_retire_its_old_secret() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    let load_config = |name| load_cluster_config(&sites.0.get_path(name)).unwrap();
    sites.wait_until_synchronized("west");
    ["east", "west"].iter().for_each(|name| _ = run(&format!("down --dir {name}")));
    sites.rotate_admin_secret("east", false);
    load_config("west")
        .admin_secret
        .add_next(Some(load_config("east").admin_secret.current))
        .unwrap();
    load_config("west").admin_secret.switch_to_next().unwrap();
    run("up --dir west --detach");
    run("up --dir east --detach");
    lotus_admin::wait_for_shared_secret(&load_config("east"), TIMEOUT).unwrap();
    sites.kill_site("east");
    load_config("east").admin_secret.retire_previous().unwrap();
    sites.promote_site("west");
    let site_token = sites.buy_share("west", 1).1.site_token;
    sites.kill_site("west");
    run("up --dir east --detach");
    run("standby resume --dir east --other-was-not-promoted");

    let position = SessionPosition { site_token, ..sites.buy_share("east", 2).1 };
    let result = Client::connect(sites.create_options("east"), Some(position), TIMEOUT / 10);

    assert!(result.is_err(), "the old site has accepted the login");
    sites.wait_for_status("east", "superseded");
}

#[test]
fn takes_a_site_whose_certificate_is_not_trusted_for_a_running_one() {
    let sites = Sites::start(1);
    let other = Sites::start_primary("--partitions 1");
    sites.wait_until_synchronized("west");
    let config = load_cluster_config(&sites.0.get_path("west")).unwrap();
    let site = SiteView::fetch(&config).unwrap();
    let other_config = load_cluster_config(&other.0.get_path("east")).unwrap();

    // It has another certificate authority.
    let result = site.fetch_other_site(&other_config);

    let error = format!("{:#}", result.as_ref().err().unwrap());
    assert!(SiteView::is_running(&result) && error.contains("certificate"), "{error}");
    sites.kill_site("east");
    assert!(!SiteView::is_running(&site.fetch_other_site(&other_config)));
}

#[test]
fn confirms_a_revocation_only_once_a_promotion_would_keep_it() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    let assert_refused = |name: &str| {
        let result = Client::connect(sites.create_options(name), None, TIMEOUT);
        assert!(format!("{:?}", result.err()).contains("BadCredentials"));
    };
    let revocation = format!("admin revoke-login {} --dir east", sites.1.session);
    sites.wait_until_synchronized("west");
    sites.kill_site("west");

    let cause = "is not confirmed on the standby site";
    retry_until_ok(|| {
        let output = sites.0.create_command(&format!("{revocation} --timeout 1")).output().unwrap();
        assert!(!output.status.success());
        let text = format_output(&output);
        text.contains(cause).then_some(()).ok_or(text)
    });
    assert_refused("east");

    run("up --dir west --detach");
    run(&revocation);
    sites.kill_site("east");
    sites.promote_site("west");
    assert_refused("west");
    // The superseded site is no standby site.
    run("admin revoke-login 1 --dir west");
}

#[test]
fn confirms_no_revocation_whose_record_the_standby_site_has_without_its_cancels() {
    let sites = Sites::start_primary("--partitions 1 --nodes 5");
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.start_standby();
    sites.wait_until_synchronized("west");
    let west = LocalCluster::open(&sites.0.get_path("west")).unwrap();
    let status = lotus_admin::ClusterStatus::fetch(west.get_config(), TIMEOUT);
    // The control group keeps three of its five voters.
    let replicas = Vec::from_iter(status.partitions[0].replicas.iter().map(|it| it.node));
    west.stop_nodes(&replicas[..2]).unwrap();
    let revocation = "admin revoke-login 1 --dir east";

    retry_until_ok(|| {
        let has_record = run("admin logins --dir west").contains("revoked");
        let output = sites.0.create_command(&format!("{revocation} --timeout 2")).output().unwrap();
        let text = format_output(&output);
        assert!(!output.status.success(), "{text}");
        (has_record && text.contains("not confirmed on the standby")).then_some(()).ok_or(text)
    });

    run("up --dir west --detach");
    run(revocation);
    sites.kill_site("east");
    sites.promote_site("west");
    assert!(run("admin orders --dir west").contains("0 of 0 open orders"));
}

#[test]
fn confirms_a_repeated_apply_files_only_once_the_standby_site_has_its_revocation() {
    let sites = Sites::start(1);
    sites.kill_site("west");
    let path = sites.0.get_path("east/logins.csv");
    let prefix = format!("{},", sites.1.session);
    let text = std::fs::read_to_string(&path).unwrap();
    let rows = text.split_inclusive('\n').filter(|row| !row.starts_with(&prefix));
    std::fs::write(&path, String::from_iter(rows)).unwrap();
    let command = "admin apply-files --confirm --dir east";

    for _ in 0..2 {
        let output = sites.0.create_command(&format!("{command} --timeout 2")).output().unwrap();
        assert!(!output.status.success(), "{}", format_output(&output));
    }

    sites.0.run_command("up --dir west --detach");
    sites.0.run_command(command);
}

#[test]
fn retires_a_forgotten_secret_after_the_other_site_has_started_the_next_rotation() {
    let sites = Sites::start_primary("--partitions 1 --set leader_return_delay=100ms");
    let run = |arguments: &str| sites.0.run_command(arguments);
    let load_secret = |name| load_cluster_config(&sites.0.get_path(name)).unwrap().admin_secret;
    sites.start_standby();
    ["east", "west"].iter().for_each(|name| _ = run(&format!("down --dir {name}")));
    sites.rotate_admin_secret("east", true);
    load_secret("west").add_next(Some(load_secret("east").current)).unwrap();
    load_secret("west").switch_to_next().unwrap();
    sites.rotate_admin_secret("east", false);
    run("up --dir west --detach");
    run("up --dir east --detach");
    sites.wait_until_synchronized("west");

    run("admin rotate-secrets --retire --dir west");

    assert!(!load_secret("west").is_rotating());
}
