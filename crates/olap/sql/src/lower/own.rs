//! A node of DataFusion's logical plan that stands for an operator of our own.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::Session;
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, Extension, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};

use crate::physical::Operator;
use crate::plan::Id;

type Maker = dyn Fn(&[Operator], usize) -> Operator + Send + Sync;

#[derive(Clone)]
struct Own {
    id: Id,
    inputs: Vec<LogicalPlan>,
    schema: DFSchemaRef,
    make: Arc<Maker>,
}

/// `make` is given the operators that the inputs have become, and the query's threads.
pub fn own(
    inputs: Vec<LogicalPlan>,
    schema: SchemaRef,
    make: impl Fn(&[Operator], usize) -> Operator + Send + Sync + 'static,
) -> Result<LogicalPlan> {
    let (schema, make) = (DFSchema::try_from(schema)?.into(), Arc::new(make));
    let node = Arc::new(Own { id: Id::fresh(), inputs, schema, make });
    Ok(LogicalPlan::Extension(Extension { node }))
}

pub struct OwnPlanner;

#[async_trait]
impl ExtensionPlanner for OwnPlanner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Operator],
        session: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Operator>> {
        let threads = session.config().target_partitions();
        Ok(node.as_any().downcast_ref::<Own>().map(|own| (own.make)(inputs, threads)))
    }
}

impl UserDefinedLogicalNodeCore for Own {
    fn name(&self) -> &str {
        "Own"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        self.inputs.iter().collect()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        vec![]
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Own> {
        Ok(Own { inputs, ..self.clone() })
    }
}

impl fmt::Debug for Own {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Own {}", self.id.0)
    }
}

impl PartialEq for Own {
    fn eq(&self, other: &Own) -> bool {
        self.id == other.id
    }
}

impl Eq for Own {}

impl PartialOrd for Own {
    fn partial_cmp(&self, other: &Own) -> Option<Ordering> {
        self.id.partial_cmp(&other.id)
    }
}

impl Hash for Own {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state)
    }
}
