-- Edits a recent post. One time in five it deletes the post instead, and one time in 23 it pins it.
\set n random(1, 1000000000)
UPDATE post
SET message = prose(:n, 72, 12), update_at = millis(), delete_at = CASE WHEN :n % 5 = 0 THEN millis() ELSE 0 END,
    pinned = pinned OR :n % 23 = 0
WHERE id = (SELECT id FROM recent_post(talker(draw(:n, 70)), draw(:n, 71), :n % 3));
