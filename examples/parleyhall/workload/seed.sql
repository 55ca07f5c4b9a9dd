SET synchronous_commit = off;
SET jit = off;

INSERT INTO team SELECT key_of('t', n), proper(n, 10), 0 FROM generate_series(1 + :part, 10, :parts) n;

INSERT INTO account
SELECT key_of('u', n), lower(proper(n, 11)) || '.' || n, proper(n, 11), proper(n, 12),
       jsonb_build_object('timezone', 'Europe/Berlin', 'position', prose(n, 13, 2)), posted_at(n),
       CASE WHEN n % 20 = 19 THEN posted_at(n) ELSE 0 END
FROM generate_series(:part, users() - 1, :parts) n;

INSERT INTO presence
SELECT key_of('u', n), ('{online,away,offline,offline}'::text[])[1 + floor(4 * draw(n, 14))], posted_at(posts() - n)
FROM generate_series(:part, users() - 1, :parts) n;

-- One user in 25 is a guest. One in five is also in the first team, or has left it.
INSERT INTO team_member
SELECT key_of('t', team_of(n, users())), key_of('u', n), draw(n, 15) < 0.04, 0 FROM generate_series(:part, users() - 1, :parts) n
UNION ALL
SELECT key_of('t', 1), key_of('u', n), false, CASE WHEN draw(n, 16) < 0.05 THEN posted_at(n) ELSE 0 END
FROM generate_series(:part, users() - 1, :parts) n WHERE team_of(n, users()) > 1 AND draw(n, 16) < 0.2;

-- indexes.sql fills in the counters.
INSERT INTO channel
SELECT key_of('c', n), key_of('t', team), CASE WHEN n > lobby(team) AND draw(n, 17) < 0.3 THEN 'private' ELSE 'open' END::channel_kind,
       CASE WHEN n = lobby(team) THEN 'Lobby' ELSE proper(n, 18) || ' ' || prose(n, 19, 1) END, prose(n, 20, 8), 0, 0, posted_at(0),
       CASE WHEN n > lobby(team) + 20 AND draw(n, 21) < 0.08 THEN posted_at(posts()) ELSE 0 END
FROM generate_series(:part, named() - 1, :parts) n, team_of(n, named()) team
UNION ALL
SELECT key_of('c', named() + n), '', 'direct', '', '', 0, 0, posted_at(0), 0 FROM generate_series(:part, users() * 3 - 1, :parts) n;

INSERT INTO channel_member (channel_id, user_id, last_viewed_at)
SELECT key_of('c', c), key_of('u', u), posted_at(posts() - floor(posts() * power(draw(u * 1000003 + c, 22), 6))::bigint)
FROM (SELECT joined_channel(n, k), n FROM generate_series(:part, users() - 1, :parts) n, generate_series(0, joined(n) - 1) k
      UNION SELECT lobby(team_of(n, users())), n FROM generate_series(:part, users() - 1, :parts) n
      UNION SELECT direct_channel(n, k), unnest(ARRAY[n, direct_peer(n, k)])
            FROM generate_series(:part, users() - 1, :parts) n, generate_series(0, 2) k) m (c, u);

-- Posts come in bursts of eight in one channel. Up to seven of them are replies to the first.
CREATE TEMPORARY TABLE said AS
SELECT b * 8 + k AS n, c, CASE WHEN k BETWEEN 1 AND replies THEN b * 8 END AS root, CASE WHEN k = 0 THEN replies ELSE 0 END AS replies,
       CASE WHEN k = 0 THEN starter
            WHEN c < named() THEN CASE WHEN draw(b * 8 + k, 26) < 0.4 THEN starter ELSE colleague(starter, draw(c * 16 + (b + k) % 16, 27)) END
            WHEN k % 2 = 0 THEN (c - named()) / 3
            ELSE direct_peer((c - named()) / 3, ((c - named()) % 3)::int) END AS u
FROM (SELECT b, starter, usual_channel(starter, draw(b, 24)) AS c, floor(8 * power(draw(b, 25), 2))::int AS replies
      FROM (SELECT b, talker(draw(b, 23)) AS starter FROM generate_series(:part, posts() / 8 - 1, :parts) b OFFSET 0) s OFFSET 0) burst,
     generate_series(0, 7) k;

INSERT INTO post
SELECT key_of('p', n), key_of('c', c), key_of('u', u), coalesce(key_of('p', root), ''),
       prose(n, 28, 2 + floor(50 * power(draw(n, 29), 4))::int), posted_at(n), posted_at(n + replies),
       CASE WHEN draw(n, 30) < 0.02 THEN posted_at(n + 1) ELSE 0 END, draw(n, 30) > 0.997,
       CASE WHEN draw(n, 31) < 0.05 THEN jsonb_build_object('from_webhook', true, 'card', prose(n, 32, 30)) ELSE '{}' END
FROM said;

INSERT INTO thread SELECT key_of('p', n), key_of('c', c), replies, posted_at(n + replies) FROM said WHERE replies > 0;

INSERT INTO thread_member
SELECT key_of('p', coalesce(root, n)), key_of('u', u), draw(max(n), 33) < 0.9, posted_at(max(n))
FROM said WHERE root IS NOT NULL OR replies > 0 GROUP BY coalesce(root, n), u;

INSERT INTO reaction
SELECT key_of('p', n), key_of('u', CASE WHEN c < named() THEN colleague(u, draw(n * 64 + k, 35)) ELSE u END),
       some_emoji(draw(n * 64 + k, 36)), key_of('c', c), CASE WHEN draw(n * 64 + k, 37) < 0.05 THEN posted_at(n + 1) ELSE 0 END
FROM said, generate_series(1, CASE WHEN c < named() THEN least(60, floor(1 / power(1 - draw(n, 38), 0.7)))::int ELSE 1 END) k
WHERE draw(n, 34) < 0.12
ON CONFLICT DO NOTHING;

INSERT INTO attachment
SELECT key_of('f', n), key_of('p', n), key_of('c', c), proper(n, 40) || ('{.png,.png,.pdf,.xlsx}'::text[])[1 + n % 4],
       floor(exp(8 + 8 * draw(n, 41))), posted_at(n), 0
FROM said WHERE draw(n, 39) < 0.06;

INSERT INTO preference
SELECT key_of('u', u), 'saved_post', key_of('p', n), 'true' FROM said WHERE draw(n, 42) < 0.03
UNION ALL
SELECT key_of('u', n), ('{display,sidebar,notices}'::text[])[1 + k % 3], 'option_' || k, (draw(n * 16 + k, 43) < 0.5)::text
FROM generate_series(:part, users() - 1, :parts) n, generate_series(1, 9) k;

DROP TABLE said;
