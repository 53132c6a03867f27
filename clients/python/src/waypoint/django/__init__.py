"""A cache back end and a session engine for Django."""
