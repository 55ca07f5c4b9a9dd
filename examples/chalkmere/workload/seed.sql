SET synchronous_commit = off;
SET jit = off;

INSERT INTO district SELECT n, 'District ' || n, prose(n, 12) FROM generate_series(1 + :part, 40, :parts) n;

INSERT INTO person
SELECT person_at(f, p), district_of(f), initcap(prose(person_at(f, p), 2)), ago(9 * draw(person_at(f, p), 4))
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 49) p;

INSERT INTO guardian SELECT person_at(f, p + 24), person_at(f, p) FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 23) p;

INSERT INTO course
SELECT course_at(f, k), district_of(f), initcap(prose(course_at(f, k), 3)), prose(-course_at(f, k), 60)
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k;

INSERT INTO enrolment
SELECT course_at(f, k), person_at(f, p), CASE WHEN p < 24 THEN 'pupil' ELSE 'teacher' END::seat, true, ago(1)
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k, generate_series(0, 49) p WHERE p < 24 OR p = 48 + k % 2;

INSERT INTO task
SELECT t, c, initcap(prose(t, 4)), prose(-t, 40), ago(60 - 9 * (t % 8) - draw(t, 5)), t % 8 = 7
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k, course_at(f, k) c, generate_series(0, 7) j, task_at(c, j) t;

INSERT INTO handin
SELECT h, t, c, person_at(f, p), repeat(md5(h::text) || ' ', 1 + (h % 12)::int), false, ago(62 - 9 * j + draw(h, 6))
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k, course_at(f, k) c, generate_series(0, 6) j, task_at(c, j) t,
     generate_series(0, 23) p, handin_at(t, p) h WHERE draw(h, 7) < 0.92;

INSERT INTO mark
SELECT h, t, c, person_at(f, p), 30 + 70 * draw(h, 8), j < 5, ago(58 - 9 * j + draw(h, 9))
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k, course_at(f, k) c, generate_series(0, 5) j, task_at(c, j) t,
     generate_series(0, 23) p, handin_at(t, p) h WHERE draw(h, 7) < 0.92;

INSERT INTO post
SELECT c * 64 + j, c, person_at(f, floor(24 * draw(c * 64 + j, 10))::bigint), prose(c * 64 + j, 10), ago(60 * draw(c * 64 + j, 11))
FROM generate_series(1 + :part, forms(), :parts) f, generate_series(0, 5) k, course_at(f, k) c, generate_series(0, 29) j;
