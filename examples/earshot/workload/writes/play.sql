-- A recent episode of any show is played once more.
\set n random(1, 1000000000)
UPDATE episode SET plays = plays + 1 WHERE id = tag('ep', recent(:n % shows(), toss(:n, 60)));
