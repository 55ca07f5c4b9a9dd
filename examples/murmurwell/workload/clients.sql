-- One local account in three is online. Each client has the home column, a thread, a profile and one second column.
-- One client in 100 types in the search box, and moderators keep the queue of reports open.
-- Ids of posts are strings, because they are above 2^53.
SELECT json_build_object(
  'claims', json_strip_nulls(json_build_object('sub', me, 'queues', CASE WHEN k % 500 = 0 THEN json_build_array('spam', 'other') END)),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object()),
    'thread', (SELECT json_agg(json_build_object('status', sid(read_post(draw(n * 16 + j, 60), draw(n * 16 + j, 61)))::text))
               FROM generate_series(0, 15) j),
    'profile', (SELECT json_agg(json_build_object('account', CASE WHEN j < 8 THEN followee(me, j) ELSE poster(draw(n * 16 + j, 62)) END))
                FROM generate_series(0, 11) j),
    kind, (SELECT json_agg(CASE kind
             WHEN 'hashtag' THEN json_build_object('tag', some_tag(draw(n * 8 + j, 63)))
             WHEN 'older' THEN json_build_object('max_id', sid(n_statuses() - (1 + j) * n_statuses() / 1500)::text)
             WHEN 'list' THEN json_build_object('list', me)
             ELSE json_build_object() END)
           FROM generate_series(0, CASE WHEN kind IN ('hashtag', 'older') THEN 7 ELSE 0 END) j),
    'search', (SELECT json_agg(json_build_object('prefix', left(username_of(poster(draw(n * 8 + j, 64))), letters) || '%'))
               FROM generate_series(0, 7) j, generate_series(3, 9, 2) letters WHERE n % 100 = 7),
    'moderation', CASE WHEN k % 500 = 0 THEN json_build_array(json_build_object()) END)))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT (n - 1) * 104729 % n_locals() AS k) who, local_at(k) me,
     LATERAL (SELECT CASE WHEN k % 8 = 0 THEN 'list' WHEN draw(n, 65) < 0.1 THEN 'local' WHEN draw(n, 65) < 0.4 THEN 'hashtag'
                          WHEN draw(n, 65) < 0.75 THEN 'older' WHEN draw(n, 65) < 0.9 THEN 'mentions' ELSE 'bookmarks' END AS kind) c
ORDER BY n;
