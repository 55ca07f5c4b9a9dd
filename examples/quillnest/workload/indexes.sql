SET maintenance_work_mem = '1GB';
CREATE EXTENSION IF NOT EXISTS pg_trgm;

UPDATE collection SET outline = tops.list
FROM (SELECT collection_id, jsonb_agg(jsonb_build_object('id', id, 'title', title, 'url', '/doc/' || slug) ORDER BY id) AS list
      FROM document WHERE parent_id IS NULL AND archived_at IS NULL AND deleted_at IS NULL GROUP BY 1) tops
WHERE tops.collection_id = collection.id;

CREATE INDEX ON account (workspace_id);
CREATE INDEX ON account (email);
CREATE INDEX ON user_group (workspace_id);
CREATE INDEX ON group_user (user_id);
CREATE INDEX ON group_user (group_id); -- the primary key begins with it already
CREATE INDEX ON collection (workspace_id, deleted_at);

-- Lists of documents are by workspace or collection and in the order of a time, but no index has both.
CREATE UNIQUE INDEX ON document (slug);
CREATE INDEX ON document (workspace_id);
CREATE INDEX ON document (collection_id);
CREATE INDEX ON document (parent_id);
CREATE INDEX ON document (created_by);
CREATE INDEX ON document (updated_at);
CREATE INDEX ON document (published_at);
CREATE INDEX ON document (archived_at);
CREATE INDEX ON document (id, workspace_id, deleted_at);
CREATE INDEX ON document (deleted_at) WHERE deleted_at IS NOT NULL;
CREATE INDEX ON document USING gin (title gin_trgm_ops);

CREATE INDEX ON user_grant (user_id);
CREATE INDEX ON user_grant (collection_id, user_id);
CREATE INDEX ON user_grant (document_id, user_id);
CREATE INDEX ON user_grant (source_id) WHERE source_id IS NOT NULL;
CREATE INDEX ON group_grant (group_id);
CREATE INDEX ON group_grant (collection_id, group_id) WHERE deleted_at IS NULL;
CREATE INDEX ON group_grant (document_id);
CREATE INDEX ON group_grant (deleted_at);
CREATE INDEX ON star (user_id, document_id);
CREATE INDEX ON star (document_id, user_id);
CREATE INDEX ON pin (workspace_id);
CREATE UNIQUE INDEX ON visit (document_id, user_id);
CREATE INDEX ON visit (user_id);
CREATE INDEX ON visit (updated_at);
CREATE INDEX ON link (source_id);
CREATE INDEX ON link (target_id);
CREATE INDEX ON comment (document_id);
CREATE INDEX ON comment (created_at);
CREATE INDEX ON notification (user_id);
CREATE INDEX ON notification (created_at);
CREATE INDEX ON event (document_id);
CREATE INDEX ON event (workspace_id);
CREATE INDEX ON event (name);
CREATE INDEX ON event (created_at);

ALTER TABLE account ADD FOREIGN KEY (workspace_id) REFERENCES workspace;
ALTER TABLE group_user ADD FOREIGN KEY (group_id) REFERENCES user_group, ADD FOREIGN KEY (user_id) REFERENCES account;
ALTER TABLE collection ADD FOREIGN KEY (workspace_id) REFERENCES workspace;
ALTER TABLE document ADD FOREIGN KEY (collection_id) REFERENCES collection, ADD FOREIGN KEY (parent_id) REFERENCES document,
                     ADD FOREIGN KEY (created_by) REFERENCES account;
ALTER TABLE user_grant ADD FOREIGN KEY (collection_id) REFERENCES collection, ADD FOREIGN KEY (document_id) REFERENCES document;
ALTER TABLE group_grant ADD FOREIGN KEY (group_id) REFERENCES user_group, ADD FOREIGN KEY (collection_id) REFERENCES collection;
ALTER TABLE star ADD FOREIGN KEY (document_id) REFERENCES document;
ALTER TABLE comment ADD FOREIGN KEY (document_id) REFERENCES document, ADD FOREIGN KEY (created_by) REFERENCES account;

VACUUM ANALYZE;
