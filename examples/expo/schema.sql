CREATE TABLE todo (
  id        bigserial PRIMARY KEY,
  person_id bigint NOT NULL,
  title     text NOT NULL CHECK (length(title) BETWEEN 1 AND 60),
  done      boolean NOT NULL DEFAULT false
);
CREATE INDEX ON todo (person_id, id);

INSERT INTO todo (person_id, title) VALUES (1, 'Try it in flight mode'), (2, 'Plan a surprise for Ada');
