//! A restore from a bucket that has lost a manifest. The [spare](crate::remote::spare) takes its place,
//! and must pass the checks of any earlier manifest that is put back.

use std::sync::Arc;

use anyhow::{Result, ensure};
use node::ClusterConfig;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

use super::Survey;
use super::backup::WithRecords;
use super::view::View;
use crate::layer::Layer;
use crate::remote::{Stored, Unreadable, manifest_path, put_back, spare};
use crate::sealed::is_intact;
use crate::witness;

impl Survey {
    pub(super) async fn with_spares(
        cluster: &ClusterConfig,
        store: Arc<dyn ObjectStore>,
    ) -> Result<Survey> {
        let (mut view, mut vacancies) = (store.clone(), Vec::<(u32, Stored)>::new());
        let survey = loop {
            let error = match Survey::of(cluster, view.clone()).await {
                Ok(survey) => break Survey { vacancies, ..survey },
                Err(error) => error,
            };
            let Some((shard, vacancy)) = vacancy_in(&error) else { return Err(error) };
            let spare = node::bucket::get(&*store, &spare::path(shard)).await?;
            let Some(spare) = spare.filter(|it| is_intact(it)) else { return Err(error) };
            let records = InMemory::new();
            records.put(&manifest_path(shard), spare.into()).await?;
            view = Arc::new(View(Arc::new(WithRecords { store: view, records })));
            vacancies.push((shard, vacancy));
        };
        survey.check_spares().await.map(|()| survey)
    }

    /// The lost manifest said how far the log must reach. Now all else in the bucket has to.
    async fn check_spares(&self) -> Result<()> {
        for (shard, _) in &self.vacancies {
            let (bucket, stored) = &self.shards[*shard as usize];
            let layers = if *shard == 0 { bucket.list_layers().await } else { Vec::new() };
            let ends = layers.iter().filter_map(|it| Layer::end_in_name(it.0.filename()?));
            ensure!(
                stored.manifest.epoch == self.restores.epoch()
                    && ends.fold(witness::end_of(&self.runs), Ord::max) <= self.reach,
                "{} is missing or damaged, and the archived log does not lead from {} to the \
                 bucket's end; a pageserver of the shard that has its directory writes it again, or \
                 else put its last version back",
                manifest_path(*shard),
                spare::path(*shard)
            );
        }
        Ok(())
    }

    pub(super) async fn write_spares(&self) -> Result<()> {
        for (shard, vacancy) in &self.vacancies {
            let (bucket, spare) = &self.shards[*shard as usize];
            let bucket = bucket.in_store(node::bucket::open(&self.cluster.store)?);
            bucket.publish(vacancy, put_back::leap(&spare.manifest)).await?;
        }
        Ok(())
    }
}

/// None for a manifest that has lost both copies of a list, since its spare lacks that too.
fn vacancy_in(error: &anyhow::Error) -> Option<(u32, Stored)> {
    let Unreadable { path, vacancy, .. } = error.downcast_ref()?;
    let shard = path.parts().nth(1)?.as_ref().parse().ok()?;
    (*path == manifest_path(shard)).then_some((shard, vacancy.clone()?.into()))
}
