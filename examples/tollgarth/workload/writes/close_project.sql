-- A project of the largest firm becomes private, or open.
\set n random(1, 1000000000)
UPDATE project SET open = NOT open WHERE id = one_of(1, projects(), draw(:n, 40));
