-- Someone looks at a channel, which clears its badges.
\set n random(1, 1000000000)
UPDATE channel_member m
SET last_viewed_at = millis(), mention_count = 0, seen_count = (SELECT post_count FROM channel WHERE id = m.channel_id)
WHERE user_id = key_of('u', :n % users()) AND channel_id = key_of('c', usual_channel(:n % users(), draw(:n, 71)));
