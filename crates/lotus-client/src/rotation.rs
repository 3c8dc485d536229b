//! The order in which a FIX session tries the gateways.

use crate::SessionOptions;
use rand::Rng;
use rand_pcg::Pcg32;
use std::net::SocketAddr;

#[derive(Clone, Copy, Debug)]
pub(crate) struct GatewayRotation {
    index: usize,
    /// Distance to the next gateway. It differs between sessions, so that those of a failed
    /// gateway spread over all the others.
    stride: usize,
}

impl GatewayRotation {
    pub fn new(options: &SessionOptions, random: &mut Pcg32) -> Self {
        let gateway_count = options.gateways.len();
        assert!(gateway_count > 0, "options.gateways is empty");
        Self {
            index: options.first_gateway_index % gateway_count,
            stride: choose_stride(gateway_count, random),
        }
    }

    pub fn get_gateway(&self, options: &SessionOptions) -> SocketAddr {
        options.gateways[self.index]
    }

    pub fn select_next_gateway(&mut self, options: &SessionOptions) {
        self.index = (self.index + self.stride) % options.gateways.len();
    }
}

/// Returns a random stride that is coprime to `gateway_count`, and so visits every gateway.
fn choose_stride(gateway_count: usize, random: &mut Pcg32) -> usize {
    loop {
        let stride = random.random_range(1..=gateway_count);
        let (mut divisor, mut remainder) = (gateway_count, stride);
        while remainder != 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
        if divisor == 1 {
            return stride;
        }
    }
}
