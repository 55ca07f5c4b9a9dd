\set n random(1, 1000000000)
WITH post AS MATERIALIZED (
  SELECT id, account_id, local FROM statuses WHERE id = (SELECT lively_post(draw(:n, 75), poster(draw(:n, 76))))
), made AS (
  INSERT INTO favourites (account_id, status_id) SELECT local_at(:n), id FROM post ON CONFLICT DO NOTHING RETURNING *
), told AS (
  INSERT INTO notifications (account_id, from_account_id, type, activity_type, activity_id)
  SELECT post.account_id, made.account_id, 'favourite', 'Favourite', made.id FROM post, made WHERE post.local
)
INSERT INTO status_stats (status_id, favourites_count) SELECT status_id, 1 FROM made
ON CONFLICT (status_id) DO UPDATE SET favourites_count = status_stats.favourites_count + 1;
