SET synchronous_commit = off;
SET jit = off;

INSERT INTO seat SELECT firm_of(n, people()), n, 'Person ' || n, draw(n, 2) < 0.03 FROM generate_series(:part, people() - 1, :parts) n;

INSERT INTO project
SELECT n, firm_of(n, projects()), 'Project ' || n, draw(n, 3) < 0.6, draw(n, 4) < 0.25 FROM generate_series(:part, projects() - 1, :parts) n;

INSERT INTO member SELECT DISTINCT n, member_of(n, k) FROM generate_series(:part, projects() - 1, :parts) n, generate_series(0, 11) k;

INSERT INTO ban
SELECT one_of(firm_of(n, people()), projects(), draw(n, 5)), n FROM generate_series(:part, people() - 1, :parts) n WHERE draw(n, 6) < 0.1;

INSERT INTO task
SELECT n, f, p, member_of(p, floor(12 * draw(n, 7))::int), (enum_range(NULL::status))[1 + floor(4 * draw(n, 8))], 1 + n % 8,
       'Task ' || n || ' of project ' || p, ago(400 * draw(n, 9))
FROM (SELECT n, f, one_of(f, projects(), power(draw(n, 10), 2)) p
      FROM (SELECT n, firm_of(n, tasks()) f FROM generate_series(:part, tasks() - 1, :parts) n OFFSET 0) x OFFSET 0) y;

INSERT INTO entry
SELECT n, firm_of(t, tasks()), t, n % 5, 15 * (1 + n % 16)
FROM (SELECT n, floor(tasks() * draw(n, 11))::bigint t FROM generate_series(:part, tasks() - 1, :parts) n OFFSET 0) x;

INSERT INTO post
SELECT n, f, one_of(f, projects(), draw(n, 12)), ago(400 * draw(n, 13))
FROM (SELECT n, firm_of(n, tasks() / 2) f FROM generate_series(:part, tasks() / 2 - 1, :parts) n OFFSET 0) x;

INSERT INTO folder
SELECT n, firm_of(n, projects()), team(firm_of(n, projects()), draw(n, 14)) FROM generate_series(:part, projects() - 1, :parts) n;

INSERT INTO file
SELECT n, f, one_of(f, projects(), draw(n, 15)), floor(power(1e7, draw(n, 16)))
FROM (SELECT n, firm_of(n, tasks() / 2) f FROM generate_series(:part, tasks() / 2 - 1, :parts) n OFFSET 0) x;

INSERT INTO expense
SELECT n, f, team(f, draw(p, 17)), p, n % 6, 500 * draw(n, 18)
FROM (SELECT n, p, firm_of(p, people()) f
      FROM (SELECT n, floor(people() * draw(n, 19))::bigint p FROM generate_series(:part, tasks() / 3, :parts) n OFFSET 0) x OFFSET 0) y;
