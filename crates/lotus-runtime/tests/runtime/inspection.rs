use lotus_runtime::{ChildQuery, Lane, SupervisorOptions};

use crate::fixture::*;

#[test]
fn lists_every_child_once_in_bounded_pages() {
    let fixture = Fixture::new();
    let group = fixture.root.start_supervisor("group", SupervisorOptions::default());
    let names: Vec<_> = (0..120).map(|index| format!("child-{index}")).collect();
    for name in &names {
        send_text(&fixture.start_permanent(&group, name), Lane::Normal, "queued");
    }
    let parent = fixture.root.read_child_page(&ChildQuery::default()).unwrap().children.remove(0);
    assert_eq!((parent.name.as_str(), parent.child_count), ("group", 120));

    let mut query = ChildQuery { path: vec![parent.key], after_key: 0 };
    for (expected_names, has_more) in names.chunks(50).zip([true, true, false]) {
        let page = fixture.root.read_child_page(&query).unwrap();
        assert!(page.children.iter().map(|child| &child.name).eq(expected_names));
        assert_eq!((page.has_more, page.children[0].mailbox_depth), (has_more, 1));
        query.after_key = page.children.last().unwrap().key;
    }
    query.path.push(query.after_key);
    assert_eq!(fixture.root.read_child_page(&query), None);
}

#[test]
fn timeline_keeps_the_newest_events_and_truncates_their_text() {
    let fixture = Fixture::new();
    let system = fixture.root.get_system();

    (0..2000).for_each(|_| system.record_event("test", "summary", "€".repeat(1000)));

    let events = system.list_events(0, usize::MAX);
    assert_eq!((events.len(), events[0].number, events[0].cause.len()), (1024, 977, 510));
    assert!(system.list_events(1990, 2).iter().map(|event| event.number).eq([1991, 1992]));
}
