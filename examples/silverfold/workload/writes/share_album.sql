-- Shares an album with a friend, or takes the share back.
\set n random(1, 1000000000)
WITH removed AS (
  DELETE FROM album_user WHERE "albumId" = key('album', :n % users(), 2) AND "userId" = uid(friend(:n % users(), 2)) RETURNING 1
)
INSERT INTO album_user SELECT key('album', :n % users(), 2), uid(friend(:n % users(), 2)), 'viewer'
WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
