-- A second reaction of the same kind takes the first back. Either way the post counts as updated.
\set n random(1, 1000000000)
WITH touched AS (
  UPDATE post SET update_at = millis() WHERE id = (SELECT id FROM recent_post(:n % users(), draw(:n, 71), :n % 7))
  RETURNING id, channel_id
)
INSERT INTO reaction SELECT id, key_of('u', :n % users()), some_emoji(draw(:n, 75)), channel_id FROM touched
ON CONFLICT (post_id, user_id, emoji) DO UPDATE SET delete_at = CASE WHEN reaction.delete_at = 0 THEN millis() ELSE 0 END;
