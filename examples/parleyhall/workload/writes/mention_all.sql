-- An announcement mentions everyone in the second team's lobby, a fifth of all users, in one transaction.
\set n random(1, 1000000000)
WITH counted AS (
  UPDATE channel SET post_count = post_count + 1, last_post_at = millis() WHERE id = key_of('c', lobby(2)) RETURNING id
), made AS (
  INSERT INTO post (id, channel_id, user_id, message)
  SELECT new_key(), id, key_of('u', in_team(2, users(), 0)), '@all ' || prose(:n, 72, 40) FROM counted RETURNING channel_id
)
UPDATE channel_member SET mention_count = mention_count + 1 WHERE channel_id = (SELECT channel_id FROM made);
