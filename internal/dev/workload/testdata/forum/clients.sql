SELECT json_build_object(
  'claims', json_build_object('sub', n),
  'panes', json_build_object(
    'always', json_build_array(json_build_object()),
    'board', (SELECT json_agg(json_build_object('board', i)) FROM generate_series(0, 2) i)))
FROM generate_series(:first, :last) n;
