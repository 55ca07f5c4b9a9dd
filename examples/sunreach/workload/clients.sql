-- Clients are spread evenly over people. Four in ten keep the fleet's dashboard open.
SELECT json_build_object(
  'claims', json_build_object('sub', p),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('org', org_of(p), 'zone', org_of(p) % 3)),
    'fleet', CASE WHEN draw(n, 20) < 0.4 THEN json_build_array(json_build_object('org', org_of(p))) END,
    'site', (SELECT json_agg(json_build_object('org', org_of(s), 'site', s)) FROM round_of(p) s),
    'chart', (SELECT json_agg(json_build_object('inverter', s * 8 + p % 8)) FROM round_of(p) s))))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT 1 + floor(sites() * draw(n, 21))::bigint p) who
ORDER BY n;
