-- Someone joins one more channel, or leaves it again.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT key_of('c', joined_channel(:n % users(), 63)) AS channel_id, key_of('u', :n % users()) AS user_id
), removed AS (
  DELETE FROM channel_member m USING pick WHERE (m.channel_id, m.user_id) = (pick.channel_id, pick.user_id) RETURNING 1
)
INSERT INTO channel_member SELECT * FROM pick WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
