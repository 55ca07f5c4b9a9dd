-- An expense.
\set n random(1, 1000000000)
INSERT INTO expense SELECT nextval('new_id'), f, team(f, draw(p, 17)), p, :n % 6, :n % 50000 / 100.0
FROM (SELECT :n % people() AS p) who, LATERAL firm_of(p, people()) f;
