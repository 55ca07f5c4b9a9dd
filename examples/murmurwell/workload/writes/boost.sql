\set n random(1, 1000000000)
WITH parent AS MATERIALIZED (
  SELECT id, account_id, local FROM statuses WHERE id = (SELECT lively_post(draw(:n, 70), popular(draw(:n, 71))))
), made AS (
  INSERT INTO statuses (account_id, local, reblog_of_id)
  SELECT author_of(:n), is_local(author_of(:n)), id FROM parent RETURNING id, account_id
), told AS (
  INSERT INTO notifications (account_id, from_account_id, type, activity_type, activity_id)
  SELECT parent.account_id, made.account_id, 'reblog', 'Status', made.id FROM parent, made WHERE parent.local
)
INSERT INTO status_stats (status_id, reblogs_count) SELECT id, 1 FROM parent
ON CONFLICT (status_id) DO UPDATE SET reblogs_count = status_stats.reblogs_count + 1;
