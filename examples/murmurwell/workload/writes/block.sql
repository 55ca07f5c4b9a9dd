-- An account blocks one of its followers, which also ends the follow.
\set n random(1, 1000000000)
WITH ended AS (
  DELETE FROM follows WHERE account_id = local_at(:n) AND target_account_id = followee(local_at(:n), :n % 20) RETURNING *
)
INSERT INTO blocks (account_id, target_account_id) SELECT target_account_id, account_id FROM ended ON CONFLICT DO NOTHING;
