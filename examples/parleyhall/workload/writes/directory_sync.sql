-- The company directory adds one user in a hundred to a private channel, or removes them again.
WITH pick AS MATERIALIZED (
  SELECT (SELECT id FROM generate_series(30, 70) c JOIN channel ON id = key_of('c', c)
          WHERE kind = 'private' AND delete_at = 0 ORDER BY c LIMIT 1) AS channel_id, key_of('u', u) AS user_id
  FROM generate_series(0, users() / 100 - 1) u
), removed AS (
  DELETE FROM channel_member m USING pick WHERE (m.channel_id, m.user_id) = (pick.channel_id, pick.user_id) RETURNING 1
)
INSERT INTO channel_member SELECT * FROM pick WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
