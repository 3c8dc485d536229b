//! The search for a replica that retains an expired message. Each node applies its own retention.

use crate::machine::MILLISECOND;

/// How long the search waits for nodes that do not answer.
const TIMEOUT_NS: u64 = 4000 * MILLISECOND;

#[derive(Debug)]
pub(crate) struct ExpirySearch<Node, Position> {
    position: Position,
    deadline: u64,
    /// The nodes that lack the message at `position`.
    answered_nodes: Vec<Node>,
}

impl<Node: PartialEq, Position: PartialEq> ExpirySearch<Node, Position> {
    /// Records that `position` has expired at `node`, in a new search unless `search` is for that position.
    /// Returns whether all of `nodes` have answered, or the search has returned to `node` after its timeout.
    pub fn record_expiry(
        search: &mut Option<Self>,
        position: Position,
        node: Node,
        nodes: &[Node],
        now: u64,
    ) -> bool {
        search.take_if(|search| search.position != position);
        let search = search.get_or_insert(Self {
            position,
            deadline: now + TIMEOUT_NS,
            answered_nodes: Vec::new(),
        });
        let is_repeated = search.answered_nodes.contains(&node);
        search.answered_nodes.extend((!is_repeated).then_some(node));
        (is_repeated && now >= search.deadline)
            || nodes.iter().all(|node| search.answered_nodes.contains(node))
    }
}
