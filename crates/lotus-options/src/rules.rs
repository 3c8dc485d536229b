//! The rules that the venue settings define. The control group stores those settings as text.

use lotus_days::TradingCalendar;
use lotus_types::{RateLimits, RiskLimits, TradingRules, WorkLimits};
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Everything that is the same on all nodes and that an operator can change while they run.
#[derive(Clone, Debug, Default)]
pub struct VenueRules {
    /// The trading rules and the schedule.
    pub market: MarketOptions,
    /// What protects the members.
    pub protection: ProtectionOptions,
    /// When closed days expire.
    pub retention: RetentionPolicy,
    /// The voters of each partition. With `None` it keeps those that it has.
    pub replica_count: Option<usize>,
}

/// When closed days expire. By default none does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionPolicy {
    /// The closed days that stay in the data directories, or `None` for all.
    pub retained_day_count: Option<u32>,
    /// Whether a day may expire although fewer than a majority of the replicas have an archive directory.
    pub discards_unarchived_days: bool,
}

/// The trading rules and the schedule.
#[derive(Clone, Debug)]
pub struct MarketOptions {
    /// The parameters of matching.
    pub rules: TradingRules,
    /// The bounds of long commands.
    pub work_limits: WorkLimits,
    /// How often each instrument in an auction publishes its indicative price.
    pub imbalance_interval: Duration,
    /// Without one, only operators change the market phase, which starts as continuous trading.
    pub calendar: Option<Arc<dyn TradingCalendar>>,
}

impl Default for MarketOptions {
    fn default() -> Self {
        let imbalance_interval = Duration::from_secs(1);
        Self {
            rules: TradingRules::default(),
            work_limits: WorkLimits::default(),
            imbalance_interval,
            calendar: None,
        }
    }
}

/// Cancel on disconnect and the default limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtectionOptions {
    /// Whether logins may ask for cancel on disconnect.
    pub cancel_on_disconnect: bool,
    /// How long such a session may be without a connection.
    pub disconnect_grace_period: Duration,
    /// The limits on the orders of a firm that has none of its own.
    pub risk_limits: RiskLimits,
    /// The request rates of a firm that has none of its own.
    pub rate_limits: RateLimits,
}

impl Default for ProtectionOptions {
    fn default() -> Self {
        Self {
            cancel_on_disconnect: false,
            disconnect_grace_period: Duration::from_secs(10),
            risk_limits: RiskLimits::default(),
            rate_limits: RateLimits::default(),
        }
    }
}

type ParseFunction = dyn Fn(&str) -> Result<VenueRules, String>;

/// Converts the text of the venue settings to rules. A node's partitions share the last result.
pub struct RulesParser {
    parse: Box<ParseFunction>,
    last_result: RefCell<Option<(String, Rc<VenueRules>)>>,
}

impl RulesParser {
    /// Creates a parser. The result of `parse` must depend only on its argument.
    pub fn new(parse: impl Fn(&str) -> Result<VenueRules, String> + 'static) -> Rc<Self> {
        Rc::new(Self { parse: Box::new(parse), last_result: RefCell::default() })
    }

    /// Returns the rules that `settings` define, or why they are invalid.
    pub fn parse_rules(&self, settings: &str) -> Result<Rc<VenueRules>, String> {
        let mut last_result = self.last_result.borrow_mut();
        if let Some((_, rules)) = last_result.as_ref().filter(|(text, _)| text == settings) {
            return Ok(rules.clone());
        }
        let describe = |cause| format!("the venue settings are invalid: {cause}");
        let rules = Rc::new((self.parse)(settings).map_err(describe)?);
        Ok(last_result.insert((settings.to_owned(), rules)).1.clone())
    }
}
