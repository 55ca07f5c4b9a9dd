SELECT json_build_object(
  'claims', json_build_object('sub', n, 'zone', (ARRAY['Europe/Paris', 'America/Lima', NULL])[1 + n % 3],
                              'clubs', json_build_array(n % 3, 3 + n % 2)),
  'panes', json_build_object(
    'always', json_build_array(json_build_object()),
    'browse', (SELECT json_agg(json_build_object('tag', 't' || (n + i) % 7, 'country', 'c' || i, 'from', title(n + i),
                                                 'actor', (n + i) % 20, 'film', n % 3 + 3 * i))
               FROM generate_series(0, 2) i)))
FROM generate_series(:first, :last) n;
