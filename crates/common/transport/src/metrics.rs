//! A node's Prometheus metrics, which it gives to authenticated peers on its one port.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
pub use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use sk_protocol::ids::NodeName;
use sk_protocol::rpc::Rpc;

/// Answers with the node's metrics in the OpenMetrics text format.
pub struct MetricsRpc;

impl Rpc for MetricsRpc {
    const SERVICE: &'static str = "metrics";
    type Request = ();
    type Response = String;
}

/// Names get the prefix `splitkernel_`, and counters the suffix `_total`. Register each only once.
#[derive(Clone, Default)]
pub struct Metrics(Arc<Mutex<Registry>>);

impl Metrics {
    pub fn for_node(name: NodeName) -> Self {
        let labels = [("node".into(), name.to_string().into()), ("role".into(), name.role.as_str().into())];
        Self(Arc::new(Mutex::new(Registry::with_prefix_and_labels("splitkernel", labels.into_iter()))))
    }

    /// For figures that belong to no one node.
    pub fn for_rack() -> Self {
        Self(Arc::new(Mutex::new(Registry::with_prefix("splitkernel"))))
    }

    pub fn counter(&self, name: &str, help: &str) -> Counter {
        let counter = Counter::default();
        self.0.lock().register(name, help, counter.clone());
        counter
    }

    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        let gauge = Gauge::default();
        self.0.lock().register(name, help, gauge.clone());
        gauge
    }

    /// A gauge that is read only when somebody asks.
    pub fn gauge_with(&self, name: &str, help: &str, read: impl Fn() -> u64 + Send + Sync + 'static) {
        self.0.lock().register(name, help, Sampled(MetricType::Gauge, Box::new(read)));
    }

    /// A counter that is kept elsewhere.
    pub fn counter_with(&self, name: &str, help: &str, read: impl Fn() -> u64 + Send + Sync + 'static) {
        self.0.lock().register(name, help, Sampled(MetricType::Counter, Box::new(read)));
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.lock())
            .expect("a string takes any text");
        text
    }
}

struct Sampled(MetricType, Box<dyn Fn() -> u64 + Send + Sync>);

impl fmt::Debug for Sampled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl EncodeMetric for Sampled {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
        match self.0 {
            MetricType::Counter => ConstCounter::new(self.1()).encode(encoder),
            _ => ConstGauge::new(self.1() as i64).encode(encoder),
        }
    }

    fn metric_type(&self) -> MetricType {
        self.0
    }
}
