-- Clients are spread over all the people. Each is in the team of everybody, and in up to three others.
SELECT json_build_object(
  'claims', json_build_object('sub', p, 'teams', ARRAY[f * 100, team(f, draw(p, 17)), team(f, draw(p, 30)), team(f, draw(p, 31))]),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('firm', f)),
    'sidebar', CASE WHEN draw(p, 32) < 0.5 THEN json_build_array(json_build_object('firm', f)) END,
    'board', (SELECT json_agg(json_build_object('firm', f, 'project', id, 'me', p))
              FROM (SELECT id FROM project WHERE firm_id = f AND open ORDER BY draw(id * 65536 + p, 33) LIMIT 4) seen),
    'report', CASE WHEN draw(p, 34) < 0.3 THEN json_build_array(json_build_object('firm', f)) END)))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT n * 7919 % people() AS p) who, LATERAL firm_of(p, people()) f
ORDER BY n;
