-- Follows an account, or stops following it.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT local_at(:n) AS who, CASE WHEN :n % 3 = 0 THEN followee(local_at(:n), :n % 20) ELSE popular(random()) END AS target
), removed AS (
  DELETE FROM follows USING pick WHERE account_id = who AND target_account_id = target RETURNING 1
), added AS (
  INSERT INTO follows (account_id, target_account_id) SELECT who, target FROM pick WHERE who <> target AND NOT EXISTS (SELECT FROM removed)
  ON CONFLICT DO NOTHING RETURNING *
), told AS (
  INSERT INTO notifications (account_id, from_account_id, type, activity_type, activity_id)
  SELECT target_account_id, account_id, 'follow', 'Follow', id FROM added WHERE is_local(target_account_id)
)
UPDATE account_stats SET followers_count = followers_count + (SELECT count(*) FROM added) - (SELECT count(*) FROM removed)
WHERE account_id = (SELECT target FROM pick);
