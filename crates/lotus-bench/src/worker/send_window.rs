//! Congestion control for requests that are repeated until the venue takes them.

/// A refusal lowers the limit by one request, and this many successes raise it by one.
const SUCCESSES_PER_REFUSAL: usize = 4;
const MIN_LIMIT: usize = 4;

/// The limit of the unanswered requests.
pub(super) struct SendWindow {
    scaled_limit: usize,
    max_limit: usize,
}

impl SendWindow {
    pub fn new(max_limit: usize) -> Self {
        Self { scaled_limit: MIN_LIMIT * SUCCESSES_PER_REFUSAL, max_limit }
    }

    pub fn get_limit(&self) -> usize {
        self.scaled_limit / SUCCESSES_PER_REFUSAL
    }

    pub fn record_success(&mut self) {
        self.scaled_limit = (self.scaled_limit + 1).min(self.max_limit * SUCCESSES_PER_REFUSAL);
    }

    pub fn record_refusal(&mut self) {
        self.scaled_limit = (self.get_limit() - 1).max(MIN_LIMIT) * SUCCESSES_PER_REFUSAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_capacity_of_the_venue_with_few_refusals() {
        let mut window = SendWindow::new(2_048);
        for capacity in [4_096, 8, 500] {
            let (mut success_count, mut refusal_count) = (0, 0);
            for _ in 0..2_000 {
                let sent_count = window.get_limit();
                let taken_count = sent_count.min(capacity);
                (taken_count..sent_count).for_each(|_| window.record_refusal());
                (0..taken_count).for_each(|_| window.record_success());
                success_count += taken_count;
                refusal_count += sent_count - taken_count;
            }

            assert!(window.get_limit() <= 2_048);
            assert!(success_count > 1_900 * capacity.min(2_048), "{capacity}: {success_count}");
            assert!(refusal_count < success_count / 2, "{capacity}: {refusal_count}");
        }
    }
}
