\set n random(1, 1000000000)
WITH parent AS MATERIALIZED (
  SELECT id, account_id, local FROM statuses WHERE id = (SELECT lively_post(draw(:n, 70), popular(draw(:n, 71))))
), made AS (
  INSERT INTO statuses (account_id, local, in_reply_to_id, visibility, text)
  SELECT author_of(:n), is_local(author_of(:n)), id, some_visibility(random()), prose(:n, 74, 12) FROM parent RETURNING id, account_id
), mentioned AS (
  INSERT INTO mentions (status_id, account_id) SELECT made.id, parent.account_id FROM parent, made
), told AS (
  INSERT INTO notifications (account_id, from_account_id, type, activity_type, activity_id)
  SELECT parent.account_id, made.account_id, 'mention', 'Status', made.id FROM parent, made WHERE parent.local
)
INSERT INTO status_stats (status_id, replies_count) SELECT id, 1 FROM parent
ON CONFLICT (status_id) DO UPDATE SET replies_count = status_stats.replies_count + 1;
