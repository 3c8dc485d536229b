//! Market makers that requote whole products.

use super::{
    Operation, Step, Workload,
    arrivals::{Arrivals, RatePlan},
    synthetic::{MIDDLE_TICKS, ROUND_LOT},
};
use lotus_types::{Instrument, Price, Quantity, QuoteEntry, SessionId};
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

/// A quote's distance from the middle cycles through this many ticks, so every entry changes both prices.
const DISTANCE_COUNT: u64 = 7;

/// One session's quotes in one product.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct QuotedProduct {
    pub session: SessionId,
    /// Relative rate of mass quotes.
    pub weight: f64,
    /// Each with its index among the run's symbols. They are in one partition.
    pub instruments: Vec<(u32, Instrument)>,
}

/// One generator's mass quotes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct QuotePlan {
    pub seed: u64,
    /// In entries.
    pub rates: RatePlan,
    /// Never empty.
    pub products: Vec<QuotedProduct>,
}

pub(crate) struct QuoteWorkload {
    /// Each with the number of its mass quotes so far.
    products: Vec<(QuotedProduct, u64)>,
    random: Pcg64Mcg,
    distribution: WeightedAliasIndex<f64>,
    arrivals: Arrivals,
    next_time_ns: Option<u64>,
}

impl QuoteWorkload {
    pub fn new(QuotePlan { seed, rates, products }: QuotePlan) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let weights = Vec::from_iter(products.iter().map(|product| product.weight));
        let entry_count = products.iter().map(|it| it.weight * it.instruments.len() as f64);
        let mean_length = entry_count.sum::<f64>() / weights.iter().sum::<f64>();
        let mut arrivals = Arrivals::new(rates.multiply(1.0 / mean_length), random.random());
        Self {
            products: products.into_iter().map(|product| (product, 0)).collect(),
            random,
            distribution: WeightedAliasIndex::new(weights).expect("weights are positive"),
            next_time_ns: arrivals.next(),
            arrivals,
        }
    }
}

impl Workload for QuoteWorkload {
    fn get_next_time(&self) -> Option<u64> {
        self.next_time_ns
    }

    fn take_step(&mut self) -> Step {
        let time_ns = std::mem::replace(&mut self.next_time_ns, self.arrivals.next());
        let index = self.distribution.sample(&mut self.random);
        let product = &self.products[index].0;
        let (symbol_index, product_index) = (product.instruments[0].0, index as u32);
        Step {
            time_ns: time_ns.expect("get_next_time announced a step"),
            session: product.session,
            operation: Operation::Quote { symbol_index, product_index },
        }
    }

    fn create_entries(&mut self, product_index: u32) -> Vec<QuoteEntry> {
        let (product, round) = &mut self.products[product_index as usize];
        *round += 1;
        let phase = *round + u64::from(product.session.0);
        let create_entry = |&(index, Instrument { symbol, tick_size, lot_size }): &(u32, _)| {
            let (middle, step) = (MIDDLE_TICKS + u64::from(index), phase + u64::from(index));
            let quantity = Quantity((1 + step % 9) * ROUND_LOT.next_multiple_of(lot_size.0));
            QuoteEntry {
                symbol,
                bid_price: Price((middle - 1 - step % DISTANCE_COUNT) * tick_size.0),
                bid_quantity: quantity,
                offer_price: Price((middle + DISTANCE_COUNT - step % DISTANCE_COUNT) * tick_size.0),
                offer_quantity: quantity,
            }
        };
        product.instruments.iter().map(create_entry).collect()
    }
}
