-- A third of the users are online. Each has the sidebar and a channel open, and some have a thread or a side panel too.
-- One client in 50 is searching messages, one in 100 is typing a mention, and one in 100 is browsing channels.
SELECT json_build_object(
  'claims', json_build_object('sub', key_of('u', u)),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('team', team)),
    'channel', visits.channels,
    'thread', (SELECT json_agg(json_build_object('post', post_id, 'channel', channel_id))
               FROM unnest(visits.ids) c,
                    LATERAL (SELECT * FROM thread WHERE channel_id = c ORDER BY last_reply_at DESC LIMIT 1) t WHERE n % 3 = 0),
    'followed', CASE WHEN n % 4 = 1 THEN json_build_array(json_build_object('team', team)) END,
    'members', CASE WHEN n % 10 = 2 THEN visits.channels END,
    'pins_and_files', CASE WHEN n % 20 = 4 THEN visits.channels END,
    'saved', CASE WHEN n % 20 = 8 THEN json_build_array(json_build_object('team', team)) END,
    'history', (SELECT json_agg(json_build_object('channel', c, 'before', posted_at(floor(posts() * (1 - power(draw(n * 64 + k, 61), 3)))::bigint)))
                FROM unnest(visits.ids) WITH ORDINALITY v (c, k) WHERE n % 20 = 14),
    'search', (SELECT json_agg(json_build_object('team', team, 'pattern', '%' || sought(n * 64 + k) || '%'))
               FROM generate_series(0, 19) k WHERE n % 50 = 7),
    'mention', (SELECT json_agg(json_build_object('team', team, 'prefix', lower(left(proper(colleague(u, draw(n * 64 + k, 62)), 11), letters)) || '%'))
                FROM generate_series(0, 9) k, generate_series(1, 4) letters WHERE n % 100 = 11),
    'browse', (SELECT json_agg(json_build_object('team', team, 'pattern', '%' || left(lower(proper(n * 64 + k, 63)), k % 5) || '%'))
               FROM generate_series(0, 19) k WHERE n % 100 = 23))))
FROM generate_series(:first::bigint, :last) n,
     LATERAL (SELECT n * 104729 % users() AS x) drawn,
     LATERAL (SELECT x - (x % 20 = 19)::int AS u) who, -- deactivated users do not sign in
     key_of('t', team_of(u, users())) team,
     LATERAL (SELECT json_agg(json_build_object('channel', c)) AS channels, array_agg(c) AS ids
              FROM generate_series(0, 15) k,
                   key_of('c', CASE WHEN k = 0 THEN lobby(team_of(u, users())) ELSE usual_channel(u, draw(n * 16 + k, 60)) END) c) visits
ORDER BY n;
