"""Compiles a JSON schema to Lark rules that accept every spelling of the values that the schema allows."""
