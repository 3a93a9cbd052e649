"""Admits requests, and runs each as attempts on pipelines. Other packages use only the names below."""

from stagewire.entry.scheduler.dispatcher import Dispatcher
from stagewire.entry.scheduler.model_selector import ModelSelector
from stagewire.entry.scheduler.models import ServedModel, is_model_changing, load_models
from stagewire.entry.scheduler.stream import Stream, StreamListener

__all__ = ["Dispatcher", "ModelSelector", "ServedModel", "Stream", "StreamListener", "is_model_changing", "load_models"]
