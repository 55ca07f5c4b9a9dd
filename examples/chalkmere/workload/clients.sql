-- Of ten clients, six are pupils, three guardians and one a teacher. Earlier forms have more of them.
SELECT json_build_object(
  'claims', json_build_object('sub', person_at(f, p), 'district', district_of(f)),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('district', district_of(f))),
    'report', CASE WHEN p < 48 THEN json_build_array(json_build_object('pupil', person_at(f, p % 24))) END,
    'room', (SELECT json_agg(json_build_object('course', course_at(f, k))) FROM generate_series(0, 5) k WHERE p < 24 OR p = 48 + k % 2),
    'essay', (SELECT json_agg(json_build_object('handin', id)) FROM handin WHERE pupil_id = person_at(f, p) AND task_id % 8 = 6),
    'desk', (SELECT json_agg(json_build_object('course', course_at(f, k), 'task', task_at(course_at(f, k), 5)))
             FROM generate_series(0, 5) k WHERE p = 48 + k % 2))))
FROM generate_series(:first::bigint, :last) n, LATERAL (
  SELECT 1 + floor(forms() * power(draw(n, 20), 1.4))::bigint f,
         floor(CASE WHEN n % 10 < 6 THEN 24 * draw(n, 21) WHEN n % 10 < 9 THEN 24 + 24 * draw(n, 21) ELSE 48 + 2 * draw(n, 21) END)::bigint p) who
ORDER BY n;
