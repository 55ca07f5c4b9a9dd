-- A monitoring bot posts a long card into one of the largest team's most popular channels.
\set n random(1, 1000000000)
WITH counted AS (
  UPDATE channel SET post_count = post_count + 1, last_post_at = millis() WHERE id = key_of('c', 3) RETURNING id
)
INSERT INTO post (id, channel_id, user_id, message, props)
SELECT new_key(), id, key_of('u', 0), prose(:n, 72, 8), jsonb_build_object('from_webhook', true, 'card', prose(:n, 76, 120)) FROM counted;
