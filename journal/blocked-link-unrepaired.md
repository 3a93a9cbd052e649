# Neither survivors nor backup planners repaired a blocked link

**Found by.** An independent tester (a model).

**Symptom.** A cluster with 7 live nodes for 4 stages served nothing. So did one with 3 spares, whose leading planner
was behind the same TCP block as a stage.

**Cause.** Only nodes without a name could replace the end of a blocked link. Backups filled only vacancies, and the
leader kept its rank because it answered pings.

**Fix.** Members of broken pipelines count as spares. Backups test links and make substitutions after their delay. A
planner that has reached no pipeline for 5 s advertises that and ranks last, so that another one also ejects slow nodes
and regroups. Backups do not do those two themselves, because they measure no distances, and would undo the leader's
choices.

**Tests.** In tests/placement/test_blocked_paths.py, and `test_backup_planner_substitutes_if_the_leader_cannot`.

**Cost.** Backups also probe a pipeline that stays unready, and every planner computes one more plan in each second in
which its view changed.
