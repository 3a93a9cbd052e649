# Regrouping exceeded `pipeline_count`

**Found by.** The project's own records.

**Symptom.** With `pipeline_count = 1`, a pipeline across two sites and spares at a third, two pipelines stayed ready.

**Cause.** The new pipeline took a new number, the old members kept their names, and the cost function rewarded the
extra pipeline.

**Fix.** The new members take the names of the pipeline that they replace, so it serves until they have loaded. Members
that no pipeline takes are released.

**Tests.** `test_regrouping_at_another_site_reuses_the_number_of_the_pipeline_that_it_replaces`. The property test now
bounds the count after each step.

**Cost.** None known.
