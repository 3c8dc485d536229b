//! Divides the products of the scenario `quotes` among its market makers.

use crate::{
    BenchOptions,
    worker::{GeneratorPlan, SessionPlan, WorkloadPlan},
    workload::{QuotePlan, QuotedProduct, RatePlan},
};
use lotus_config::Login;
use lotus_types::Instrument;
use std::collections::BTreeMap;

pub(super) const PRODUCT_SIZE: usize = 250;
/// A generator sends this many entries per second with time to spare.
const ENTRY_RATE_PER_GENERATOR: f64 = 1_500_000.0;

/// Plans `rates`, in entries. Each instrument has its share of them, and each session and product
/// has at least one counterpart.
pub(super) fn plan_quotes(
    options: &BenchOptions,
    rates: RatePlan,
    (instruments, shares): (&[Instrument], &[f64]),
    logins: &[Login],
    partition_count: u16,
) -> Vec<GeneratorPlan> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, &instrument) in (0..).zip(instruments) {
        let key =
            (instrument.symbol.get_product(), instrument.symbol.get_partition(partition_count));
        groups.entry(key).or_default().push((index, instrument));
    }
    let mut products = Vec::from_iter(groups.values().flat_map(|group| group.chunks(PRODUCT_SIZE)));
    products.sort_by_key(|product| product[0].0);
    let pair_count = products.len().max(logins.len());
    let generator_count =
        ((rates.rate / ENTRY_RATE_PER_GENERATOR).ceil() as usize).clamp(1, logins.len());
    let get_share =
        |product: &[(u32, _)]| product.iter().map(|it| shares[it.0 as usize]).sum::<f64>();
    let plan_generator = |generator_index: usize| {
        let is_own = |index: &usize| index % logins.len() % generator_count == generator_index;
        let create_product = |index: usize| {
            let (product, first_index) = (products[index % products.len()], index % products.len());
            let maker_count = (pair_count - first_index).div_ceil(products.len());
            QuotedProduct {
                session: logins[index % logins.len()].session,
                weight: get_share(product) / (maker_count * product.len()) as f64,
                instruments: product.to_vec(),
            }
        };
        let products = Vec::from_iter((0..pair_count).filter(is_own).map(create_product));
        let share = products.iter().map(|it| it.weight * it.instruments.len() as f64).sum();
        let seed = options.seed.rotate_left(32) ^ u64::from(logins[generator_index].session.0);
        let logins = logins.iter().skip(generator_index).step_by(generator_count);
        GeneratorPlan {
            sessions: logins.map(|login| SessionPlan::new(login, true)).collect(),
            workload: WorkloadPlan::Quotes(QuotePlan {
                seed,
                rates: rates.multiply(share),
                products,
            }),
            is_flooder: false,
        }
    };
    (0..generator_count).map(plan_generator).collect()
}
