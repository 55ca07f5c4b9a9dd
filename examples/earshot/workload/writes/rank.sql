-- A show moves in the charts.
\set n random(1, 1000000000)
UPDATE show SET score = score + :n % 11 - 5 WHERE id = tag('show', :n % shows());
