-- A member leaves a project, or comes back.
\set n random(1, 1000000000)
WITH who AS (SELECT :n % projects() AS project, member_of(:n % projects(), :n / 100000 % 12) AS person),
gone AS (DELETE FROM member USING who WHERE (project_id, person_id) = (project, person) RETURNING 1)
INSERT INTO member SELECT * FROM who WHERE NOT EXISTS (SELECT FROM gone) ON CONFLICT DO NOTHING;
