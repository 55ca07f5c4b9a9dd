CREATE TABLE todo (id bigint PRIMARY KEY, owner bigint NOT NULL, title text NOT NULL);
CREATE INDEX ON todo (owner);
INSERT INTO todo VALUES (1, 17, 'Water the terraces'), (2, 18, 'Mend the sluice');
