-- A post also moves its channel's counters, which every member's sidebar shows. One in three mentions somebody.
\set n random(1, 1000000000)
WITH who AS MATERIALIZED (
  SELECT key_of('u', u) AS user_id, key_of('c', usual_channel(u, draw(:n, 71))) AS channel_id FROM talker(draw(:n, 70)) u
), counted AS (
  UPDATE channel SET post_count = post_count + 1, last_post_at = millis()
  WHERE id = (SELECT channel_id FROM who) AND delete_at = 0 RETURNING id
), made AS (
  INSERT INTO post (id, channel_id, user_id, message)
  SELECT new_key(), channel_id, user_id, prose(:n, 72, 2 + floor(50 * power(draw(:n, 73), 4))::int) FROM who, counted
  RETURNING channel_id
)
UPDATE channel_member SET mention_count = mention_count + 1
WHERE :n % 3 = 0 AND (channel_id, user_id) = (SELECT channel_id, user_id FROM channel_member
  WHERE channel_id = (SELECT channel_id FROM made) AND user_id > key_of('x', :n) ORDER BY user_id LIMIT 1);
