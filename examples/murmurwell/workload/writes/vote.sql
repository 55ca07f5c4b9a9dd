\set n random(1, 1000000000)
WITH made AS (
  INSERT INTO poll_votes (poll_id, account_id, choice)
  VALUES (n_statuses() / 100 - floor(140 * draw(:n, 77)), local_at(:n), :n % 3) RETURNING poll_id
)
UPDATE polls SET votes_count = votes_count + 1 WHERE id = (SELECT poll_id FROM made);
