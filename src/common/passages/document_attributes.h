#pragma once

#include "schema/document_attributes.h"
