-- Every client is another member of staff. All keep the day's diary open, mostly on today, which is day 28.
SELECT json_build_object(
  'claims', json_build_object('sub', key_of('staff', p), 'chain', key_of('chain', chain_of(c))),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('notice', key_of('notice', chain_of(c) * 40 + 39 - n % 8))),
    'diary', (SELECT json_agg(json_build_object('clinic', key_of('clinic', c), 'from', midnight(day), 'to', midnight(day + 1), 'week', midnight(day + 7)))
              FROM generate_series(n * 6, n * 6 + 5) v, LATERAL (SELECT 28 + floor(10 * roll(v, 30) ^ 4)::bigint) d(day)),
    'chart', (SELECT json_agg(json_build_object('clinic', key_of('clinic', c), 'patient', key_of('patient', c + clinics() * floor(120 * roll(v, 31))::bigint)))
              FROM generate_series(n * 8, n * 8 + 7) v WHERE roll(n, 32) < 0.5),
    'register', (SELECT json_agg(json_build_object('clinic', key_of('clinic', c), 'name', surname(roll(v, 33))))
                 FROM generate_series(n * 6, n * 6 + 5) v WHERE roll(n, 34) < 0.1),
    'find', (SELECT json_agg(json_build_object('text', left(surname(roll(v, 35)), 3 + (v % 4)::int)))
             FROM generate_series(n * 6, n * 6 + 5) v WHERE roll(n, 36) < 0.1),
    'takings', CASE WHEN roll(n, 37) < 0.03 THEN json_build_array(json_build_object('from', midnight(21), 'to', midnight(35))) END)))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT n * 7919 % people()) x(p), LATERAL (SELECT p % clinics()) y(c)
ORDER BY n;
