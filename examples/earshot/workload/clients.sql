-- Every client is another listener. All have the home screen; some play an episode, browse a show, or search.
SELECT json_build_object(
  'claims', json_build_object('sub', tag('usr', p)),
  'panes', json_strip_nulls(json_build_object(
    'home', (SELECT json_agg(json_build_object('episode', tag('ep', recent(followed(p, k), toss(p * 3 + k, 40))), 'show', tag('show', popular(toss(p * 3 + k, 41)))))
             FROM generate_series(0, 2) k),
    'player', (SELECT json_agg(json_build_object('episode', tag('ep', recent(followed(p, v % 3), toss(v, 42)))))
               FROM generate_series(n * 6, n * 6 + 5) v WHERE toss(n, 43) < 0.4),
    'browse', (SELECT json_agg(json_build_object('show', tag('show', popular(toss(v, 44))), 'before', aired(shows() * 15 * (v % 3 / 2) - shows())))
               FROM generate_series(n * 8, n * 8 + 7) v WHERE toss(n, 45) < 0.2),
    'charts', (SELECT json_agg(json_build_object('topics', json_build_array(topic(toss(v, 46)))))
               FROM generate_series(n * 4, n * 4 + 3) v WHERE toss(n, 47) < 0.15),
    'search', (SELECT json_agg(json_build_object('text', topic(toss(v, 48)) || ' ' || left(topic(toss(v, 49)), 3)))
               FROM generate_series(n * 6, n * 6 + 5) v WHERE toss(n, 50) < 0.05))))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT n * 7919 % listeners()) x(p)
ORDER BY n;
