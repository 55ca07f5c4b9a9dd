-- A reply touches its root, its thread, its channel and its author's membership of the thread.
\set n random(1, 1000000000)
WITH root AS MATERIALIZED (
  SELECT p.id, p.channel_id, key_of('u', u) AS user_id
  FROM talker(draw(:n, 70)) u, recent_post(u, draw(:n, 71), :n % 3) p WHERE p.id IS NOT NULL
), counted AS (
  UPDATE channel SET post_count = post_count + 1, last_post_at = millis()
  WHERE id = (SELECT channel_id FROM root) AND delete_at = 0 RETURNING id
), touched AS (
  UPDATE post SET update_at = millis() WHERE id = (SELECT root.id FROM root, counted) RETURNING id
), made AS (
  INSERT INTO post (id, channel_id, user_id, root_id, message)
  SELECT new_key(), channel_id, user_id, root.id, prose(:n, 72, 10) FROM root, touched RETURNING *
), threaded AS (
  INSERT INTO thread SELECT root_id, channel_id, 1, create_at FROM made
  ON CONFLICT (post_id) DO UPDATE SET reply_count = thread.reply_count + 1, last_reply_at = excluded.last_reply_at
)
INSERT INTO thread_member (post_id, user_id) SELECT root_id, user_id FROM made
ON CONFLICT (post_id, user_id) DO UPDATE SET following = true, last_viewed_at = millis();
