-- A schema with no row for each file. Ingests only append, and a file is live until an output names it.
-- An output's row is also its version step. Only -free deletes the records of replaced files.
CREATE TABLE jobs (
    id int PRIMARY KEY, table_id int NOT NULL, inputs bigint[] NOT NULL, token bigint, expires timestamptz
) WITH (fillfactor = 45);
CREATE TABLE outputs (table_id int, job int, meta bytea NOT NULL, inputs bigint[], PRIMARY KEY (table_id, job));
CREATE SEQUENCE tokens;
-- A row for each table in a batch of ingests. An id takes 8 bytes. The driver adds the indexes that its flags need.
CREATE TABLE slices (table_id int, ids bytea, metas bytea, last_job int, batch int);
ALTER TABLE slices ALTER ids SET STORAGE EXTERNAL, ALTER metas SET STORAGE EXTERNAL;
