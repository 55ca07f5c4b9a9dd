-- A post comes by mail.
\set n random(1, 1000000000)
INSERT INTO post (id, course_id, author_id, body) SELECT nextval('new_id'), c, person_at(c / 6, :n / 6 % 24), prose(:n, 10) FROM busy_course(:n) c;
